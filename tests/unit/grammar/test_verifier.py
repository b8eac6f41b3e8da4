"""The budgets of a grammar process, and what the simulated generator writes."""

import itertools
import json
from random import Random
from types import SimpleNamespace

import jsonschema
import pytest

from nobleflow.grammar import prototypes
from nobleflow.grammar.matcher import consume_bytes, create_matcher
from nobleflow.grammar.messages import RUN_ENTRY, Failure, OpenMatcher, VerifyRuns
from nobleflow.grammar.verifier import SHARED_LIMITS, Verifier
from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.protocol.grammars import JSON_OBJECT_GRAMMAR, CallableTool, CallOptions, build_grammar
from nobleflow.protocol.simulated_model import get_simulated_token
from nobleflow.worker.simulated_grammar import GrammarSampler
from tests.support.grammar_processes import StoppedClock
from tests.support.structured_output import (
    PEOPLE,
    REASONING_FORMATS,
    TOOL_FORMATS,
    TOOL_SCHEMAS,
    define_object,
    write_random_answer,
)


@pytest.mark.parametrize(("uses_cpu", "expected_indexes"), [(True, [6, 8]), (False, [])], ids=["slow", "preempted"])
def test_only_the_account_that_exceeds_its_budget_fails(uses_cpu, expected_indexes):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now, thread_time=lambda: clock.now * uses_cpu)

    class Status(list):
        def __setitem__(self, index, matcher_id):
            clock.now += 0.02 * (matcher_id == 1 and is_open)

    verifier, is_open = Verifier(SHARED_LIMITS, clock, Status(), lambda: None), False
    opened = [OpenMatcher(number, "a", str(number), JSON_OBJECT_GRAMMAR, b'{"') for number in (1, 2)]
    verifier.verify_runs(VerifyRuns(opened, [], b"", b""))
    is_open, entries = True, b"".join(RUN_ENTRY.pack(1 + index % 2, index + 1, False) for index in range(10))
    verdicts = verifier.verify_runs(VerifyRuns([], [], entries, b"a" * 10))
    assert verdicts.failures == [(index, Failure.TOO_COMPLEX) for index in expected_indexes]


def test_cache_of_compiled_grammars_is_bounded_in_bytes(monkeypatch):
    grammars = [build_grammar({"enum": [f"{number} {index}" for index in range(1000)]}) for number in range(5)]
    compiled_grammars = []
    monkeypatch.setattr(
        prototypes, "create_matcher", lambda text: compiled_grammars.append(text) or create_matcher(text)
    )
    monkeypatch.setattr(prototypes, "time", SimpleNamespace(thread_time=float))
    monkeypatch.setattr(prototypes, "MAX_CACHED_BYTES", 3 << 20)
    verifier = Verifier(SHARED_LIMITS, StoppedClock(), [0], lambda: None)
    for matcher_id, number in enumerate([0, 1, 2, 3, 4, 4, 0], 1):
        verifier.verify_runs(VerifyRuns([OpenMatcher(matcher_id, "a", "a", grammars[number], b"")], [], b"", b""))
    assert compiled_grammars == [*grammars, grammars[0]]


def verify_answer(grammar, answer, opening_size):
    """Return the failures, with the rest of `answer` in runs of three bytes."""
    data = answer[opening_size:]
    entries = b"".join(RUN_ENTRY.pack(1, min(end, len(data)), end >= len(data)) for end in range(3, len(data) + 4, 3))
    request = VerifyRuns([OpenMatcher(1, "a", "a", grammar, answer[:opening_size])], [], entries, data)
    return [
        failure
        for _, failure in Verifier(SHARED_LIMITS, StoppedClock(), [0], lambda: None).verify_runs(request).failures
    ][:1]


@pytest.mark.parametrize("tool_format", TOOL_FORMATS, ids=lambda item: item.name)
def test_reopened_matcher_gives_the_verdict_of_the_full_grammar(tool_format):
    random, tools = Random(0), list(itertools.starmap(CallableTool, TOOL_SCHEMAS.items()))
    for reasoning, schema, is_required in itertools.product(REASONING_FORMATS, (None, PEOPLE), (False, True)):
        includes_name = tool_format.name == "llama3" and not is_required
        grammar = build_grammar(schema, CallOptions(tool_format, tools, is_required, True, includes_name), reasoning)
        for _ in range(6):
            answer = write_random_answer(grammar, random)
            size, index = sorted(random.choices(range(len(answer) + 1), k=2))
            for text in (answer, answer[:index], answer[:index] + b'"' + answer[index:]):
                matcher = create_matcher(grammar)
                is_valid = consume_bytes(matcher, text)
                expected = [] if matcher.is_accepting() else [Failure.EARLY_STOP if is_valid else Failure.INVALID_TOKEN]
                assert verify_answer(grammar, text, size) == expected, (text, size)


def test_reopened_matcher_compiles_another_tool_only_for_its_call(monkeypatch):
    schema_counts = []
    monkeypatch.setattr(
        prototypes, "create_matcher", lambda text: schema_counts.append(text.count("%json")) or create_matcher(text)
    )
    grammar = build_grammar(None, CallOptions(TOOL_FORMATS[0], [CallableTool(name, define_object()) for name in "abc"]))
    first_call, second_call = (
        b'<tool_call>\n{"name": "%b", "arguments": {}}\n</tool_call>' % name for name in (b"b", b"c")
    )
    assert (verify_answer(grammar, first_call, 30), schema_counts) == ([], [1])
    assert (verify_answer(grammar, first_call + b"\n" + second_call, 30), schema_counts) == ([], [1, 1, 3])


def write_answer(request, seed):
    """Replace the sampler after every token."""
    token_ids = []
    while new_ids := GrammarSampler(request, token_ids, seed + len(token_ids), 30).sample_tokens():
        token_ids += new_ids
        assert len(token_ids) < 600
    data = b"".join(get_simulated_token(token_id) or b"\xff" for token_id in token_ids)
    matcher = create_matcher(request.grammar)
    assert consume_bytes(matcher, data) and matcher.is_accepting()
    return data


@pytest.mark.parametrize(
    "schema",
    [
        PEOPLE,
        {"type": "object"},
        {"type": "number"},
        define_object(children={"type": "array", "items": {"$ref": "#"}}),
        define_object(
            day={"type": "string", "format": "date"},
            code={"type": "string", "pattern": "^[a-z]{3}-\\d+$"},
            text={"type": "string", "minLength": 20, "maxLength": 21},
            unit={"enum": ["a", "ab", None, "<[9]>"]},
        ),
    ],
)
def test_simulated_answer_fits_its_schema(schema):
    request = GenerationRequest([ChatMessage("user", "Hi")], grammar=build_grammar(schema))
    answers = {write_answer(request, 1000 * seed) for seed in range(8)}
    assert len(answers) > 1
    for answer in answers:
        jsonschema.validate(json.loads(answer), schema)


@pytest.mark.parametrize(
    ("tool_format", "includes_name"),
    [*((item, False) for item in TOOL_FORMATS), (TOOL_FORMATS[1], True)],
    ids=[*(item.name for item in TOOL_FORMATS), "llama3-named"],
)
def test_simulated_model_calls_a_tool_unless_it_has_a_result(tool_format, includes_name):
    tools = list(itertools.starmap(CallableTool, TOOL_SCHEMAS.items()))
    calls = CallOptions(tool_format, tools, trigger_includes_name=includes_name)
    for reasoning, schema, role in itertools.product(REASONING_FORMATS, (None, PEOPLE), ("user", "tool")):
        answer = write_answer(
            GenerationRequest([ChatMessage(role, "")], grammar=build_grammar(schema, calls, reasoning)), 0
        )
        assert (b'{"name": "greet' in answer, b"</think>" in answer) == (role == "user", bool(reasoning)), answer
