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
