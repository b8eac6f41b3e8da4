"""Every answer that a compiled grammar accepts fits its schema, as `jsonschema` reads it.

SCHEMA_SEED_COUNT sets the number of seeds for a long run.
"""

import datetime
import json
import os
import re
from fractions import Fraction
from random import Random

import jsonschema
import pytest

from nobleflow.grammar.compiler import compile_grammar
from nobleflow.grammar.matcher import allows_bytes, consume_bytes, create_matcher, list_allowed_bytes
from nobleflow.grammar.messages import CompileGrammar, SchemaSource

SCHEMAS_PER_SEED, ANSWERS_PER_SCHEMA = 50, 10
KEYS = ["a", "b", "ab", "x-1", "é", "7", 'q"', "\n"]
VALUES = [0, 1, -1, 2.5, 100, True, False, None, "", "a", "é", 'a"\\', "\x1b", [], [1], {}, {"a": 1}, {"a": {"b": 2}}]
BOUNDS = [0, 1, -1, 5, 10, 100, -20, 0.5, -0.5, 0.1, 0.25, 0.001, 9.99, -3.75, 1e15, 1 - 2**-53, 0.1 + 0.2, 1e-30]
ATOMS = r"""a b é x- . \. \\ " \d \D \s \S \w \W \n \x00 [a-c] [^a] [^"] [^\\] [^"\n] [^\\/:*?"<>|] [\s\S] [^\s] [^\w\s]
[\w.-] [^\W\d] [\x00-\x1f] [\x00-!] [^\x20-\x7f] [a&&b] [[:alpha:]]
((\w+\s?){1,2}) ((a+[ab]*){0,2}) \x1b""".split()  # noqa: SIM905
FORMATS = ["date", "time", "date-time", "hostname", "ipv4", "ipv6", "uuid", "email"]
FRAGMENTS = [
    *(json.dumps(value, ensure_ascii=False) for value in VALUES),
    *(json.dumps(key, ensure_ascii=False) + ": " for key in KEYS),
    *('"' + "".join(f"\\u{ord(character):04x}" for character in key) + '": ' for key in KEYS),
    *(
        '"é": ',
        '\\"',
        "\\\\",
        "\\n",
        "\\r",
        "\\u0000",
        "\\u001c",
        "\\u000A",
        "\x85",
        "\u2028",
        "\ufeff",
        "é",
        "٣",
        "²",
        " ",
    ),
    *("0000", "1900", "2023", "-02-29", "-04-31", ":60", "z", "t", "a" * 60 + ".", "-", "-0", "e9", ", ", ", "),
    *("." + "9" * 30, "9" * 30, "." + "0" * 30 + "1", "0" * 30 + "1", "." + "0" * 400 + "1"),
]
STRING = re.compile(r'"(?:[^"\\]|\\.)*"')
ENCODED_FRAGMENTS = [fragment.encode() for fragment in FRAGMENTS]

FORMAT_CHECKER = jsonschema.FormatChecker(["date", "ipv4", "ipv6", "uuid", "email"])
for format_name, check_text in {
    "time": datetime.time.fromisoformat,
    "date-time": datetime.datetime.fromisoformat,
    "hostname": lambda text: len(text) <= 253 and re.fullmatch(r"([\w-]{1,63}\.)*[\w-]{1,63}", text),
}.items():
    FORMAT_CHECKER.checks(format_name, ValueError)(
        lambda value, check_text=check_text: not isinstance(value, str) or check_text(value) is not None
    )


class Number(float):
    """Keeps the decimal text, because `jsonschema` divides doubles and so refuses 0.3 for a `multipleOf` of 0.1."""

    def __init__(self, text):
        self.text = text


def check_multiple(validator, divisor, value, schema):
    if validator.is_type(value, "number") and Fraction(getattr(value, "text", value)) % Fraction(str(divisor)):
        yield jsonschema.ValidationError(f"{value} is no multiple of {divisor}")


Validator = jsonschema.validators.extend(jsonschema.Draft202012Validator, {"multipleOf": check_multiple})


def draw_pattern(random, depth=0):
    items = [
        f"({draw_pattern(random, depth + 1)})" + random.choice(["", "?", "{2}"])
        if not depth and random.random() < 0.25
        else random.choice(ATOMS) + random.choice(["", "", "+", "*", "?", "{2}", "{1,3}"])
        for _ in range(random.randint(1, 3))
    ]
    pattern = random.choice(["", "", "|"]).join(items)
    return pattern if depth else random.choice(["^(?:{})$", "^(?:{})$", "^{}$", "^{}", "{}$", "{}"]).format(pattern)


def draw_schema(random, depth, kind=None):
    def draw_child(child_kind=None):
        return draw_schema(random, max(depth - 1, 0), child_kind)

    def draw_children():
        return [draw_child(random.choice([kind, kind, None])) for _ in range(random.randint(1, 3))]

    if kind is None and random.random() < 0.1:
        return random.choice([True, False, {}])
    kind = kind or random.choice(["string", "number", "integer", *(["object", "object", "array"] if depth else [])])
    number_keywords = {
        **dict.fromkeys(["minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"], (0.3, BOUNDS)),
        "multipleOf": (0.2, [2, 3, 10, 0.5, 0.1, 0.25, 0.01, 1.5, 1000, 65537, 10**9]),
    }
    keywords = {
        "string": {
            "pattern": (0.6, lambda: draw_pattern(random)),
            "format": (0.25, FORMATS),
            "minLength": (0.15, [1, 2, 5]),
            "maxLength": (0.2, [0, 1, 3, 30, 300]),
        },
        "number": number_keywords,
        "integer": number_keywords,
        "array": {
            "items": (0.7, draw_child),
            "prefixItems": (0.4, lambda: [draw_child() for _ in range(random.randint(1, 2))]),
            "additionalItems": (0.15, draw_child),
            "minItems": (0.3, [1, 2, 3]),
            "maxItems": (0.3, [0, 1, 3]),
        },
        "object": {
            "properties": (0.8, lambda: {key: draw_child() for key in random.sample(KEYS[: random.randint(3, 8)], 2)}),
            "required": (0.5, lambda: random.sample(KEYS[:4], random.randint(1, 2))),
            "additionalProperties": (0.4, lambda: random.choice([False, False, True, draw_child()])),
            "patternProperties": (
                0.2,
                lambda: {draw_pattern(random): draw_child() for _ in range(random.randint(1, 2))},
            ),
            "minProperties": (0.1, [1, 2]),
            "maxProperties": (0.1, [1, 2]),
        },
    }[kind] | {"type": (0.85, [kind, kind, kind, [kind, "null"]]), "const": (0.02, VALUES)}
    keywords["enum"] = (0.04, lambda: random.sample(VALUES, 8))
    if depth > 0:
        keywords |= dict.fromkeys(["allOf", "anyOf", "oneOf"], (0.1, draw_children))
        keywords["$ref"] = (0.05, ["#/$defs/shared"])
    return {
        keyword: source() if callable(source) else random.choice(source)
        for keyword, (probability, source) in random.sample(list(keywords.items()), len(keywords))
        if random.random() < probability
    }


def draw_answer(prototype, random):
    """Return an accepted text that has as many of FRAGMENTS as the grammar allows, or None."""
    matcher, answer = prototype.deep_copy(), b""
    for step in range(200):
        allowed_bytes = list_allowed_bytes(matcher)
        if matcher.is_accepting() and (not allowed_bytes or random.random() < 0.3):
            return answer.decode()
        if not allowed_bytes:
            return None
        closers = [bytes([value]) for value in b'"]},' if value in allowed_bytes][:3]
        if closers and random.random() < (0.2 if step < 30 else 0.8):
            data = random.choice(closers)
        else:
            fragments = (item for item in random.sample(ENCODED_FRAGMENTS, 40) if item[0] in allowed_bytes)
            data = next((item for item in fragments if allows_bytes(matcher, item)), None)
            if data is None or random.random() < 0.2:
                data = bytes([random.choice(allowed_bytes)])
        consume_bytes(matcher, data)
        answer += data
    return None


@pytest.mark.filterwarnings("ignore:Possible .* at position:FutureWarning")
@pytest.mark.parametrize("seed", range(int(os.environ.get("SCHEMA_SEED_COUNT", "8"))))
def test_accepted_answers_fit_their_schema(seed):
    random, answer_count = Random(seed), 0
    for _ in range(SCHEMAS_PER_SEED):
        kind = random.choice(["object", "object", "string", "number", "array"])
        schema = draw_schema(random, random.randint(1, 2), kind) | {"$defs": {"shared": draw_schema(random, 0, kind)}}
        source = SchemaSource("response_format", json.dumps(schema).encode())
        if not (grammar := compile_grammar(CompileGrammar(source, (), None, False, False, None)).grammar):
            continue
        validator = Validator(schema, format_checker=FORMAT_CHECKER)
        prototype = create_matcher(grammar)
        for answer in filter(None, (draw_answer(prototype, random) for _ in range(ANSWERS_PER_SCHEMA))):
            if b'"pattern' in source.text and max(map(len, STRING.findall(answer)), default=0) > 40:
                continue  # Python's regular expressions could backtrack for minutes.
            if b"multipleOf" in source.text and re.search(r"\d[eE][+-]?\d{4}", answer):
                continue  # Its Fraction would be huge.
            errors = [error.message for error in validator.iter_errors(json.loads(answer, parse_float=Number))]
            assert not errors, f"{json.dumps(schema)} accepts {answer}"
            answer_count += 1
    assert answer_count > SCHEMAS_PER_SEED * ANSWERS_PER_SCHEMA // 4
