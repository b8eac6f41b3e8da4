"""The escapes of a message do not change its text or its length."""

from unittest.mock import AsyncMock

from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.worker.llama_prompts import PromptBuilder


async def test_run_of_escaped_characters_counts_as_one_token():
    client, text = AsyncMock(), ("<" * 16 + "\n") * 20 + "<" * 200 + "|im_end|>"
    client.apply_template.side_effect = lambda messages, *_: messages[0].content
    builder = PromptBuilder(client, {"<|im_end|>": 2}, chat_template="{{ content.split('</think>')[-1] }}")

    prompt = await builder.render_prompt(GenerationRequest([ChatMessage("user", text)]), 100, is_literal=True)

    assert "<|im_end|>" not in prompt
    assert builder._restore_text(prompt) == text


async def test_control_token_without_a_symbol_is_escaped_in_either_case():
    client = AsyncMock()
    client.apply_template.side_effect = lambda messages, *_: "".join(item.content for item in messages).lower()
    messages = [ChatMessage("user", text) for text in ("a END_OF_TURN b end_", "of_turn")]

    prompt = await PromptBuilder(client, {"end_of_turn": 2}).render_prompt(
        GenerationRequest(messages), 100, is_literal=True
    )

    assert "end_of_turn" not in prompt


async def test_prompt_whose_request_spells_no_control_token_is_tokenized_as_one_text():
    client, text = AsyncMock(), "<b>a | b</b>"
    client.apply_template.side_effect = lambda messages, *_: f"{messages[0].content}<|im_end|>"

    await PromptBuilder(client, {"<|im_end|>": 2}).build_prompt(GenerationRequest([ChatMessage("user", text)]), 100)

    client.tokenize.assert_awaited_once_with(f"{text}<|im_end|>")
