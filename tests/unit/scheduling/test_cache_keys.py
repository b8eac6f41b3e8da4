"""A prompt's key is found among those of its extensions, and of no other prompt."""

import msgspec
import pytest

from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.scheduling.caches.keys import list_prefix_keys


def list_keys(**fields):
    return list_prefix_keys(msgspec.msgpack.encode(GenerationRequest(**fields)))


@pytest.mark.parametrize("token_count", [12, 15, 16, 1000, 65_535, 65_536])
def test_key_of_token_ids_survives_an_extension_and_covers_nearly_all_of_them(token_count):
    token_ids = [300 + index % 50_000 for index in range(token_count)]
    key = list_keys(prompt_token_ids=token_ids)[-1]
    assert key in list_keys(prompt_token_ids=[*token_ids, *[5] * 40], seed=3)
    token_ids[-max(11, token_count // 30)] += 1
    assert key not in list_keys(prompt_token_ids=token_ids)


@pytest.mark.parametrize("message_count", [1, 2, 31, 32, 100])
def test_key_of_messages_survives_a_turn_and_covers_all_of_them(message_count):
    messages = [ChatMessage("user", f"message {index}") for index in range(message_count + 2)]
    key = list_keys(messages=messages[:-2])[-1]
    assert key in list_keys(messages=messages, seed=3)
    for index in (0, -3):
        changed = messages.copy()
        changed[index] = ChatMessage("user", "another")
        assert key not in list_keys(messages=changed)
