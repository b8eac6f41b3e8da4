"""Real grammar processes under hostile schemas."""

import asyncio
import json
import os
import socket
import sys

import psutil
import pytest

from nobleflow.api.grammar_compiler import GrammarCompiler
from nobleflow.grammar.messages import RUN_ENTRY, CompileGrammar, Failure, OpenMatcher, SchemaSource, VerifyRuns
from nobleflow.grammar.processes import REPLY_TIMEOUT_SECONDS, ForkServer, _Channel
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.grammars import JSON_OBJECT_GRAMMAR, build_grammar
from nobleflow.protocol.tools import ToolFormat
from tests.support.grammar_processes import InlineGrammarProcesses
from tests.support.structured_output import PEOPLE, define_object
from tests.support.waiting import wait_until

ENDLESS_PATTERN = {"type": "string", "pattern": "^((a{1,100}){1,100}){1,100}$"}
SLOW_PARAMETERS = json.dumps(define_object(a={"enum": [f"value {index}" for index in range(10_000)]})).encode()
"""It takes about 0.05 s to compile."""


def nest_schema(schema, depth):
    return nest_schema({"type": "array", "items": schema}, depth - 1) if depth else schema


def chain_references(count, depth=1):
    definitions = {f"d{index}": nest_schema({"$ref": f"#/$defs/d{index + 1}"}, depth) for index in range(count)}
    return {"$defs": definitions | {f"d{count}": {"type": "string"}}, "$ref": "#/$defs/d0"}


def build_task(schema):
    return CompileGrammar(SchemaSource("response_format", json.dumps(schema).encode()), (), None, False, True, None)


def build_request(runs, opened=()):
    data, entries = b"", b""
    for matcher_id, text, is_stop in runs:
        data += text
        entries += RUN_ENTRY.pack(matcher_id, len(data), is_stop)
    return VerifyRuns(list(opened), [], entries, data)


@pytest.fixture
def server(monkeypatch):
    """Its processes have a low priority, so on a busy machine only their CPU time may be limited."""
    monkeypatch.setattr("nobleflow.grammar.processes.REPLY_TIMEOUT_SECONDS", 280)
    monkeypatch.setattr("nobleflow.api.grammar_compiler.MAX_WAIT_SECONDS", 280)
    server = ForkServer()
    yield server
    server.stop_server()


@pytest.mark.parametrize(
    ("schema", "cause"),
    [
        (chain_references(2000), "2001 different values of \\$ref"),
        (chain_references(250, 30), "too complex"),
        (nest_schema({}, 70), "depth exceeds 64"),
        ({"type": "array", "uniqueItems": True}, "Unimplemented keys.*uniqueItems"),
        ({"$ref": "other.json"}, "other.json"),
        ({"type": "string", "minLength": 5, "maxLength": 2}, "Unsatisfiable"),
        ({"$ref": "#"}, "no value fits it"),
    ],
    ids=["references", "stack", "depth", "keyword", "external", "unsatisfiable", "circular"],
)
async def test_schema_is_refused_with_the_cause_and_others_still_compile(server, schema, cause):
    compiler = GrammarCompiler(server)
    with pytest.raises(RequestError, match=cause) as failure:
        await compiler.compile_grammar("a", build_task(schema))
    assert failure.value.code == "invalid"
    assert (await compiler.compile_grammar("a", build_task(PEOPLE))).grammar == build_grammar(PEOPLE)


async def test_wallet_with_slow_schemas_is_refused_and_does_not_delay_another(server):
    compiler = GrammarCompiler(server)
    tools = tuple(SchemaSource("tools", SLOW_PARAMETERS, f"f{index}") for index in range(120))
    tasks = [
        CompileGrammar(None, tools, ToolFormat("hermes"), is_required, True, None) for is_required in (False, True)
    ]
    slow_calls = [asyncio.create_task(compiler.compile_grammar("a", task)) for task in tasks]
    await asyncio.sleep(0)
    await compiler.compile_grammar("b", build_task(PEOPLE))
    assert not slow_calls[-1].done()
    with pytest.raises(RequestError, match="too complex"):
        await slow_calls[0]
    await asyncio.gather(*slow_calls, return_exceptions=True)


async def test_killed_server_is_replaced_and_no_process_outlives_its_channel(server):
    results, earlier_children = asyncio.Queue(), set(psutil.Process().children())
    channel = server.open_channel(results.put_nowait, results.put_nowait, is_shared=False)
    channel.send_request(build_task(PEOPLE))
    assert (await results.get()).grammar
    channel.close()
    (process,) = set(psutil.Process().children()) - earlier_children
    await wait_until(lambda: not process.children())
    process.kill()
    os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
    assert (await GrammarCompiler(server).compile_grammar("a", build_task(define_object()))).grammar


async def test_wallets_share_a_compiler_process_until_it_exits_or_holds_much_memory(server):
    compiler, earlier_children = GrammarCompiler(server), set(psutil.Process().children())
    await compiler.compile_grammar("a", build_task(PEOPLE))
    (fork_server,) = set(psutil.Process().children()) - earlier_children
    (process,) = fork_server.children()
    await compiler.compile_grammar("b", build_task(PEOPLE))
    assert fork_server.children() == [process]
    process.kill()
    await wait_until(lambda: not compiler._idle_processes[0].is_running)
    assert (await compiler.compile_grammar("c", build_task(PEOPLE))).grammar
    large_schema = SchemaSource("response_format", b"{}" + b" " * (30 << 20))
    await compiler.compile_grammar("d", CompileGrammar(large_schema, (), None, False, True, None))
    await wait_until(lambda: not fork_server.children())


async def test_shared_process_verifies_runs_and_names_the_matcher_that_hangs(server):
    results = asyncio.Queue()
    channel = server.open_channel(results.put_nowait, results.put_nowait, is_shared=True)
    opened = [OpenMatcher(number, "a", str(number), JSON_OBJECT_GRAMMAR, b'{"a": ') for number in (1, 2, 3, 4)]
    runs = [(1, b"1}", True), (2, b"x", False), (3, b"1", True), (4, b"1}", False), (4, b" ", False)]
    channel.send_request(build_request(runs, opened))
    expected_failures = [(1, Failure.INVALID_TOKEN), (2, Failure.EARLY_STOP), (4, Failure.INVALID_TOKEN)]
    assert (await results.get()).failures == expected_failures
    opening = OpenMatcher(5, "a", "5", build_grammar(ENDLESS_PATTERN), b"")
    channel.send_request(build_request([(5, b'"' + b"a" * 2000, False)], [opening]))
    assert await results.get() == 5


async def test_schema_is_compiled_once_for_each_wallet():
    processes, request_counts = InlineGrammarProcesses(asyncio.get_running_loop().call_soon), []
    compiler = GrammarCompiler(processes)
    for wallet_id in "aab":
        await compiler.compile_grammar(wallet_id, build_task(PEOPLE))
        request_counts.append(processes.channels[0].request_count)
    assert request_counts == [1, 1, 2]


async def test_schema_is_compiled_again_if_its_process_is_killed():
    processes = InlineGrammarProcesses(asyncio.get_running_loop().call_soon)
    compiler = GrammarCompiler(processes)
    await compiler.compile_grammar("a", build_task(define_object()))
    (channel,) = processes.channels
    channel.is_paused = True
    call = asyncio.create_task(compiler.compile_grammar("a", build_task(PEOPLE)))
    await wait_until(lambda: channel.requests)
    channel.crash(1)
    assert (await call).grammar == build_grammar(PEOPLE)


async def test_process_times_out_only_once_its_status_stops_changing():
    events, (control, server_end) = [], socket.socketpair(type=socket.SOCK_SEQPACKET)
    with control, server_end:
        channel = _Channel(events.append, events.append, lambda: None)
        channel.connect(control, is_shared=True)
        channel.send_request(build_request([]))
        for matcher_id in (1, 2, 2):
            assert not events
            os.pwrite(channel._status_descriptor, matcher_id.to_bytes(8, sys.byteorder), 0)
            channel._waiting_since -= 2 * REPLY_TIMEOUT_SECONDS
            channel._timer.cancel()
            channel._check_timeout()
    assert events == [0]
