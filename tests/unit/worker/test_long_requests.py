"""Which prompts need a permit."""

import tracemalloc

import msgspec
import pytest

from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.protocol.worker import has_token_id_prompt, is_long_request


def encode_request(text):
    return msgspec.msgpack.encode(GenerationRequest(messages=[ChatMessage("user", text)]))


@pytest.mark.parametrize("pattern", ["acgt", " \t", "/\n", "=", "字", "e\u0301", "。", "-\uff0c", "-" * 99 + "\x1f"])
@pytest.mark.parametrize("word_count", [0, 1, 153, 500])
def test_short_prompt_with_a_long_word_needs_a_permit(pattern, word_count):
    assert is_long_request(encode_request("word " * word_count + (pattern * 1536)[:1536] + " and more"))


@pytest.mark.parametrize("mark", "\uff01\uff1a\uff1b\uff1f")
def test_punctuation_that_some_pre_tokenizers_keep_inside_a_word_ends_none(mark):
    assert is_long_request(encode_request(("a" * 498 + "字" + mark) * 31))


@pytest.mark.parametrize(
    "line", ["Some words. ", "        return x\n", "这是一个句子。" * 60 + "\n", "这是一个句子\uff0c"], ids=len
)
def test_ordinary_chat_needs_no_permit(line):
    assert not is_long_request(encode_request(line * (16_000 // len(line.encode()))))


def test_letters_with_only_single_spaces_need_a_permit():
    assert is_long_request(encode_request("aaaaa " * 300))


@pytest.mark.parametrize("options", [{}, {"ignore_eos": True, "seed": 1, "temperature": 0.5}])
def test_kind_of_prompt_is_recognized_by_the_first_key(options):
    prompts = [{"prompt_token_ids": [1]}, {"messages": [ChatMessage("user", "prompt_token_ids")]}]
    requests = [msgspec.msgpack.encode(GenerationRequest(**prompt, **options)) for prompt in prompts]
    assert [has_token_id_prompt(msgspec.Raw(request)) for request in requests] == [True, False]


def test_check_of_a_prompt_of_token_ids_allocates_no_list_of_them():
    token_ids = list(range(1000, 6000))
    request = msgspec.msgpack.encode(GenerationRequest(prompt_token_ids=token_ids))
    tracemalloc.start()
    try:
        assert not is_long_request(request)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 8 * len(token_ids)
