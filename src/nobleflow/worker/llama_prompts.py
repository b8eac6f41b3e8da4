"""Builds prompts in which a request's text stays text and its numbers keep their digits.

The server's template engine rounds numbers, and its tokenizer finds control tokens anywhere. So both pass through the
chat template as placeholders. See journal/literal-prompts.md.
"""

import json
import re
import secrets
from collections.abc import Collection, Iterable, Mapping
from itertools import groupby

from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.protocol.tools import FunctionCall, ToolCall
from nobleflow.worker.llama_client import LlamaClient, PromptTooLongError

_PIECE_LENGTH = 8192
_MAX_TOKENS_PER_CUT = 32
"""The most tokens that a cut through a word, a special token or a placeholder adds."""
_MAX_EXACT_DIGITS = 15
_INDEX_DIGITS = 8
_CODE_POINT_COUNT = 0x110000
_MAX_REPEAT_COUNT = 63
"""A run of one character may be one token, so it shares a placeholder."""
_MAX_PLACEHOLDERS_PER_TOKEN = 2
"""On average over a whole prompt. A token such as `></` has more."""
_ESCAPED_SYMBOL_COUNT = 2
"""For each control token. A template may write its first symbol itself, as in `'<' ~ key ~ '>'`."""
_SYMBOL = re.compile(r"[^\w\s]")
_STRING_LITERAL = re.compile(r"""'(?:\\.|[^'\\])*'|"(?:\\.|[^"\\])*\"""", re.DOTALL)
_TEMPLATE_TAG = re.compile(rf"\{{#.*?#\}}|\{{[{{%]((?>{_STRING_LITERAL.pattern}|.)*?)[%}}]\}}", re.DOTALL)
_MAX_SEARCHED_LENGTH = 64
_WHITESPACE_ESCAPES = {"n": "\n", "r": "\r", "t": "\t"}


class _Placeholders:
    """Each is an integer below 2**63, which no template changes. A random prefix separates it from a user's digits."""

    def __init__(self) -> None:
        self.prefix = str(10**10 + secrets.randbelow(8 * 10**10))
        self.pattern = re.compile(f"{self.prefix}([0-9]{{{_INDEX_DIGITS}}})")


class _RequestEscaper:
    def __init__(self, escape_pattern: re.Pattern[str], characters: _Placeholders, context_tokens: int) -> None:
        self._escape_pattern = escape_pattern
        self._characters = characters
        self._context_tokens = context_tokens
        self._numbers = _Placeholders()
        self._number_texts: list[str] = []
        self._placeholder_count = 0

    def escape_message(self, message: ChatMessage) -> ChatMessage:
        """The arguments of its calls need `escape_json`."""
        escape = self._escape_text
        calls = message.tool_calls and [
            ToolCall(id=escape(call.id), function=FunctionCall(escape(call.function.name), call.function.arguments))
            for call in message.tool_calls
        ]
        call_id = message.tool_call_id and escape(message.tool_call_id)
        return ChatMessage(message.role, escape(message.content), calls, call_id)

    def escape_json(self, text: str) -> str:
        value = json.loads(text, parse_float=self._escape_number, parse_int=self._escape_number)
        return json.dumps(self._escape_value(value), ensure_ascii=False)

    def restore_numbers(self, prompt: str) -> str:
        return self._numbers.pattern.sub(lambda match: self._number_texts[int(match[1])], prompt)

    def _escape_value(self, value: object) -> object:
        if isinstance(value, dict):
            return {self._escape_text(key): self._escape_value(item) for key, item in value.items()}
        if isinstance(value, list):
            return list(map(self._escape_value, value))
        return self._escape_text(value) if isinstance(value, str) else value

    def _escape_text(self, text: str) -> str:
        return self._escape_pattern.sub(self._escape_run, text)

    def _escape_run(self, match: re.Match[str]) -> str:
        if match[1] is None:
            return match[0]
        return self._add_placeholder(self._characters, (len(match[0]) - 1) * _CODE_POINT_COUNT + ord(match[1]))

    def _escape_number(self, text: str) -> int:
        if len(text) <= _MAX_EXACT_DIGITS and text.lstrip("-").isdigit():
            return int(text)
        self._number_texts.append(text)
        return int(self._add_placeholder(self._numbers, len(self._number_texts) - 1))

    def _add_placeholder(self, placeholders: _Placeholders, index: int) -> str:
        """The context bounds their number, and so their time and the size of the template's input."""
        self._placeholder_count += 1
        if (min_token_count := self._placeholder_count // _MAX_PLACEHOLDERS_PER_TOKEN) >= self._context_tokens:
            raise PromptTooLongError(min_token_count)
        return f"{placeholders.prefix}{index:0{_INDEX_DIGITS}}"


class PromptBuilder:
    def __init__(
        self,
        client: LlamaClient,
        control_tokens: dict[str, int],
        markers: Collection[str] = (),
        chat_template: str = "",
    ) -> None:
        """`markers` are those of `control_tokens` that a message may contain, because a template looks for them."""
        self._client = client
        self._control_tokens = control_tokens
        self._characters = _Placeholders()
        """The index has the code point of an escaped character, and its number of repeats."""
        self._token_pattern = re.compile(f"({_build_pattern(control_tokens)})")
        self._escape_pattern = _compile_escape_pattern(control_tokens.keys() - markers, markers, chat_template)

    async def build_prompt(self, request: GenerationRequest, context_tokens: int) -> list[int]:
        """Raise PromptTooLongError if a long prompt exceeds `context_tokens`."""
        if request.prompt_token_ids:
            return request.prompt_token_ids
        prompt = await self.render_prompt(request, context_tokens, is_literal=request.has_literal_prompt)
        return await self.tokenize_prompt(prompt, context_tokens)

    async def render_prompt(self, request: GenerationRequest, context_tokens: int, *, is_literal: bool) -> str:
        """Return the input of `tokenize_prompt`. Without `is_literal`, it is the prompt of release 0.6.0."""
        if not is_literal:
            return await self._client.apply_template(request.messages or [], request.tools)
        escaper = _RequestEscaper(self._escape_pattern, self._characters, context_tokens)
        messages = list(map(escaper.escape_message, request.messages or []))
        return escaper.restore_numbers(await self._client.apply_template(messages, request.tools, escaper.escape_json))

    async def tokenize_prompt(self, prompt: str, context_tokens: int) -> list[int]:
        """A call cannot be cancelled, and its time can grow quadratically. So a long prompt is first counted in pieces.

        Raise PromptTooLongError as soon as they fill `context_tokens`.
        """
        min_token_count = 0
        if len(prompt) > _PIECE_LENGTH and len(self._restore_text(prompt).encode()) >= context_tokens:
            for start in range(0, len(prompt), _PIECE_LENGTH):
                piece_token_ids = await self._tokenize_text(prompt[start : start + _PIECE_LENGTH])
                min_token_count += len(piece_token_ids) - _MAX_TOKENS_PER_CUT
                if min_token_count >= context_tokens:
                    raise PromptTooLongError(min_token_count)
        return await self._tokenize_text(prompt)

    async def _tokenize_text(self, text: str) -> list[int]:
        if self._characters.prefix not in text:
            return await self._client.tokenize(text)
        parts = list(map(self._restore_text, self._token_pattern.split(text)))
        if self._token_pattern.split(restored_text := "".join(parts)) == parts:  # The request spells no control token.
            return await self._client.tokenize(restored_text)
        return await self._client.tokenize_parts(
            [self._control_tokens[part] if index % 2 else part for index, part in enumerate(parts)]
        )

    def _restore_text(self, text: str) -> str:
        return self._characters.pattern.sub(_restore_run, text)


async def create_prompt_builder(
    client: LlamaClient, control_token_ids: Iterable[int], marker_tokens: Mapping[int, str] | None = None
) -> PromptBuilder:
    marker_tokens = marker_tokens or {}
    texts = {token_id: await client.detokenize([token_id]) for token_id in control_token_ids} | dict(marker_tokens)
    parsed_ids = await client.find_special_tokens([text for text in texts.values() if text])
    control_tokens = {text: token_id for token_id, text in texts.items() if token_id in parsed_ids}
    chat_template = (await client.get_properties()).chat_template
    return PromptBuilder(client, control_tokens, set(marker_tokens.values()), chat_template)


def _restore_run(match: re.Match[str]) -> str:
    repeat_count, code_point = divmod(int(match[1]), _CODE_POINT_COUNT)
    return chr(code_point) * (repeat_count + 1)


def _compile_escape_pattern(tokens: Collection[str], markers: Collection[str], chat_template: str) -> re.Pattern[str]:
    """Group 1 is the character of a run that needs a placeholder. A match without it is a text that must stay.

    A template may edit a text in any way, so a symbol that a control token needs is escaped wherever it occurs.
    """
    symbols = {token: _SYMBOL.findall(token)[:_ESCAPED_SYMBOL_COUNT] for token in tokens}
    escaped_symbols = {symbol for token_symbols in symbols.values() for symbol in token_symbols}
    searched_texts = {
        text
        for text in (*markers, *_list_string_literals(chat_template))
        if not escaped_symbols.isdisjoint(text) and _is_separate_from_tokens(text, tokens)
    }
    # A template may trim two messages and join them, so the beginning of a word counts at the end of a text.
    word_pattern = _build_pattern([token for token in tokens if not symbols[token]], r"|\s*\Z")
    escaped_pattern = f"{_build_pattern(escaped_symbols)}|(?=(?i:{word_pattern}))."
    searched_pattern = _build_pattern(searched_texts)
    return re.compile(
        rf"{searched_pattern}|({escaped_pattern})(?:(?!{searched_pattern})\1){{,{_MAX_REPEAT_COUNT}}}", re.DOTALL
    )


def _list_string_literals(chat_template: str) -> set[str]:
    """Return those with a letter or a digit that a template may search for, such as `</think>`."""
    literals = (literal for tag in _TEMPLATE_TAG.findall(chat_template) for literal in _STRING_LITERAL.findall(tag))
    texts = (
        re.sub(r"\\(.)", lambda match: _WHITESPACE_ESCAPES.get(match[1], match[1]), item[1:-1]) for item in literals
    )
    return {text for text in texts if len(text) <= _MAX_SEARCHED_LENGTH and any(map(str.isalnum, text))}


def _is_separate_from_tokens(text: str, tokens: Collection[str]) -> bool:
    """Return whether none of `tokens` can begin in `text`, also after it was trimmed or its case was changed."""
    text = text.casefold().strip()
    suffixes = {text[index:] for index in range(len(text))}
    return not any(
        token in text or any(token[:length] in suffixes for length in range(1, len(token)))
        for token in map(str.casefold, tokens)
    )


def _build_pattern(texts: Collection[str], inner_alternative: str = "") -> str:
    """Match the longest of `texts`. The pattern is a trie, so its time does not depend on their number.

    `inner_alternative` may replace what follows any character but a text's last.
    """
    branches = []
    for character, group in groupby(sorted(filter(None, texts)), key=lambda text: text[0]):
        suffixes = [text[1:] for text in group]
        alternative = "|" if "" in suffixes else inner_alternative
        rest = f"(?:{_build_pattern(suffixes, inner_alternative)}{alternative})" if any(suffixes) else ""
        branches.append(re.escape(character) + rest)
    return "|".join(branches) or "(?!)"
