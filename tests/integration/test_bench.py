"""`nobleflow bench` and `bench-host` against real clusters. Lag makes a run invalid, which these tests allow."""

import asyncio
import json
import os
import re
import signal
import subprocess
from itertools import pairwise
from pathlib import Path
from typing import get_args

import msgspec
import pytest
from bench_fastpath import EventParser, TokenLog

from nobleflow.bench.history import (
    PARTITION_COUNT,
    FaultRecord,
    JobRecord,
    RequestRecord,
    read_global_records,
    read_run_record,
    read_stream_records,
)
from nobleflow.bench.load import chat_api, native_api
from nobleflow.bench.load.event_stream import EventStreamParser
from nobleflow.bench.load.events import Tokens
from nobleflow.bench.load.prompts import PromptMessage
from nobleflow.bench.topology import PEER_PORT_OFFSET
from nobleflow.bench.workload import Misbehaviour
from nobleflow.localcluster.node_factory import build_command
from nobleflow.network.secrets_file import write_secrets
from nobleflow.protocol.credentials import generate_secrets
from nobleflow.protocol.simulated_model import WORD_TEXTS, WORD_TOKEN_COUNT
from tests.support.waiting import wait_until

WORKLOAD_FILE = Path(__file__).parents[2] / "workloads" / "mixed-faults.toml"
PUBLIC_REPORT_KEYS = {
    *("accepted_streams", "interrupted_streams", "overload_rejection_ratio", "tokens_per_second"),
    *("server_cpu_microseconds_per_token", "false_handoffs_per_1000_streams", "discarded_worker_time_ratio"),
    *("mean_stream_duration_seconds", "added_latency_seconds", "time_to_first_token_seconds", "stall_seconds"),
}
CONVERSATIONS_TABLE = """[conversations]
continue_shares = [0.8]
turn_interval_s = { median = 4, sigma = 0.6, min = 0.5, max = 20 }
message_tokens = { median = 20, sigma = 1, min = 1, max = 200 }
system_prompt_share = 0.5
system_prompt_tokens = { median = 100, sigma = 0.5, min = 20, max = 300 }
"""


async def run_bench(name, *arguments, **options):
    command = build_command(name, *map(str, arguments), options=options)
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=280)


def read_report(history_directory, result, expected_exit_count=0):
    print(result.stdout, result.stderr)
    report = json.loads((history_directory / "report.json").read_text())
    assert report["violations"] == []
    assert report["unplanned_exit_count"] == expected_exit_count
    assert result.returncode == (0 if report["valid"] and not expected_exit_count else 1)
    assert report.keys() >= PUBLIC_REPORT_KEYS
    return report


def list_stream_records(history_directory, record_type):
    records = (record for index in range(PARTITION_COUNT) for record in read_stream_records(history_directory, index))
    return [record for record in records if isinstance(record, record_type)]


async def test_promises_hold_under_mixed_faults(tmp_path):
    report = read_report(tmp_path, await run_bench("bench", WORKLOAD_FILE, scale=0.01, routers=4, history=tmp_path))

    requests = list_stream_records(tmp_path, RequestRecord)
    assert report["accepted_streams"] > 0.5 * len(requests) > 250
    assert {"drop", "sleep"} <= report["handoffs_by_fault"].keys()
    assert report["rejections"]["insufficient_balance"] > 0
    assert report["server_cpu_microseconds_per_token_by_role"].keys() == {"router", "ledger"}
    assert report["added_latency_seconds"]["count"] > 0
    assert (tmp_path / "report.png").stat().st_size > 0
    variants = {record.variant for record in read_global_records(tmp_path) if isinstance(record, FaultRecord)}
    assert variants >= {"close", "reset", "silent", "hang", "notice", "old", "empty"}
    outcomes = {
        (
            request.behaviour,
            *(response.end.reason if response.end else response.outcome for response in request.responses),
        )
        for request in requests
    }
    assert outcomes >= {
        ("duplicate", "stop", "stop"),
        ("resume", "disconnected", "stop"),
        ("abandon", "disconnected"),
        ("cancel", "cancelled"),
        ("slow", "stop"),
    }
    assert any(response.outcome == "closed" for request in requests for response in request.responses)
    jobs = list_stream_records(tmp_path, JobRecord)
    assert any(job.stopped_at and job.finished_at and job.finished_at > job.stopped_at for job in jobs)


async def test_promises_hold_for_hedging_chat_clients_over_tls_among_misbehaving_workers_and_wallets(tmp_path):
    behaviours = get_args(Misbehaviour)
    text = WORKLOAD_FILE.read_text().partition("[[faults]]")[0].replace("[clients]", "[clients]\nhedge_after_s = 1.2")
    fault = "[[faults]]\nname = '{}'\nkind = '{}'\nstart_s = {}\nspread_s = 0\ncount = {}\nduration_s = {}\n"
    for behaviour in behaviours:
        text += fault.format(behaviour, "worker_misbehaviour", 0, 300, 10) + f"behaviour = '{behaviour}'\n"
    text += fault.format("pause", "router_pause", 7, 1, 4)
    text += "[[floods]]\nname = 'empty'\nstart_s = 1\nduration_s = 5\nrate_per_s = 1000\nbalance_tokens = 0\n"
    (tmp_path / "workload.toml").write_text(text + "prompt_tokens = 10\nanswer_tokens = 10\n")
    history = tmp_path / "history"

    result = await run_bench("bench", tmp_path / "workload.toml", api="chat", tls=True, duration=12, history=history)

    report = read_report(history, result)
    assert report["interrupted_streams"] == 0
    assert report["floods"]["empty"]["insufficient_balance"] > 25
    assert {"invalid_tokens", "reconnect_loop"} <= report["handoffs_by_fault"].keys()
    assert {"ignored", "invalid_prompt"} <= {job.refusal for job in list_stream_records(history, JobRecord)}
    assert any(
        first.outcome == "superseded" and first.spans and hedge.spans and hedge.sent_at < first.closed_at
        for request in list_stream_records(history, RequestRecord)
        for first, hedge in pairwise(request.responses)
    )
    assert any(
        (first.outcome, first.status, hedge.method) == ("superseded", 0, "create") and hedge.receipt
        for request in list_stream_records(history, RequestRecord)
        for first, hedge in pairwise(request.responses)
    )


def write_conversation_workload(path, api):
    """`mixed-faults` with every field for conversations, caches, priority, grammars and reused connections.

    Routers place native turns without affinity, so those get a fleet of six, in which many meet their last worker.
    """
    text = WORKLOAD_FILE.read_text().replace('kind = "worker_outage"', 'kind = "worker_outage"\nworker_share = 0.1')
    if api == "native":
        text = text.partition("[[faults]]")[0].replace("count = 8000", "count = 600").replace("0, 2000]]", "0, 500]]")
    for old, new in {
        "[wallets]": CONVERSATIONS_TABLE + "[wallets]",
        "[clients]": "[clients]\nrouter_choice = 'wallet_hash'\nconnection_reuse_share = 0.5\npriority_share = 0.2"
        "\nconstrained_share = 0.3",
        "[fleet]": "[fleet]\nextra_sequences = 2\ncache = { save_tokens_per_s = 2e4, restore_tokens_per_s = 4e4 }",
        "slots = 4,": "slots = 4, cache_tokens = 20_000,",
    }.items():
        assert old in text
        text = text.replace(old, new)
    path.write_text(text)
    return path


@pytest.mark.parametrize("options", [{"api": "native"}, {"api": "chat", "tls": True}], ids=["native", "chat"])
async def test_later_turns_reuse_the_contexts_of_their_conversations(tmp_path, options):
    history = tmp_path / "history"
    workload_file = write_conversation_workload(tmp_path / "workload.toml", options["api"])

    result = await run_bench("bench", workload_file, load_processes=2, history=history, **options)

    report = read_report(history, result)
    assert report["later_turn_cache_hit_ratio"] > 0
    assert 0 < report["copy_worker_time_ratio"] < report["prefill_worker_time_ratio"]
    assert 0 < report["later_turn_time_to_first_token_seconds"]["count"] < report["measured_streams"]
    assert report["priority_stall_seconds"]["unaffected"]["count"] > 0
    requests = {request.get_receipt(): request for request in list_stream_records(history, RequestRecord)}
    assert any(
        response.is_connection_reused and response.end for item in requests.values() for response in item.responses
    )
    assert any(
        job.cache_use.token_count > requests[job.cache_use.source_receipt].prompt_token_count + 10
        for job in list_stream_records(history, JobRecord)
        if job.cache_use and job.cache_use.token_count and not job.prefix and job.cache_use.source_receipt in requests
    ), "no cache hit reached into the previous answer"


async def test_history_records_the_routers_retention(tmp_path):
    router_options = ["retention_seconds=90", "resume_window_seconds=80"]
    result = await run_bench("bench", WORKLOAD_FILE, duration=2, router_option=router_options, history=tmp_path)

    read_report(tmp_path, result)
    run = read_run_record(tmp_path)
    assert (run.retention_seconds, run.resume_window_seconds) == (90, 80)


async def test_hosts_share_one_schedule_run_their_own_nodes_and_report_their_crashes(allocate_port, tmp_path):
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    description = await run_bench(
        "bench-describe",
        router_hosts="127.0.0.2,127.0.0.3,127.0.0.4",
        ledger_hosts="127.0.0.5",
        secrets_file=tmp_path / "secrets.json",
        data_dir=tmp_path / "data",
        tls_dir=tmp_path / "tls",
        base_port=allocate_port(PEER_PORT_OFFSET + 1),
    )
    cluster_file = tmp_path / "cluster.json"
    cluster_file.write_text(description.stdout)
    options = {
        "cluster_file": cluster_file,
        "duration": 10,
        "host_count": 4,
        "load_host_count": 3,
        "coordinator": f"127.0.0.1:{allocate_port()}",
    }

    async def crash_process_before_the_run():
        log_file = tmp_path / "host-2" / "logs" / "router-2.log"
        await wait_until(lambda: log_file.exists() and "router process started" in log_file.read_text(), 120)
        os.kill(int(re.findall(r'"pid": (\d+)', log_file.read_text())[0]), signal.SIGKILL)

    _, *results = await asyncio.gather(
        crash_process_before_the_run(),
        *(
            run_bench(
                "bench-host",
                WORKLOAD_FILE,
                host_index=index,
                run_node=node_id,
                history=tmp_path / f"host-{index}",
                **options,
            )
            for index, node_id in enumerate(["router-0", "router-1", "router-2", "ledger-0"])
        ),
    )

    assert [(result.returncode, result.stdout) for result in results[1:]] == [(0, "")] * 3, results
    report = read_report(tmp_path / "host-0", results[0], expected_exit_count=1)
    assert "UNPLANNED EXIT of router-2 (process 0)" in results[0].stdout
    assert report["server_cpu_microseconds_per_token_by_role"].keys() == {"router", "ledger"}
    assert report["parameters"]["tls"]
    assert report["stall_seconds"]["process-crash"]["count"] > 0
    merged = list_stream_records(tmp_path / "host-0", RequestRecord)
    assert sorted(request.request_index for request in merged) == list(range(len(merged)))
    own = list_stream_records(tmp_path / "host-1", RequestRecord)
    assert {request.responses[0].router_id for request in own if request.behaviour != "duplicate"} == {"router-1"}


@pytest.mark.parametrize("api", [native_api, chat_api])
async def test_native_parser_takes_the_token_events_of_a_real_router(cluster, api):
    """If their layout changed, runs would stay correct, but Python would parse every event at twice the cost."""
    prompt_fields, _ = api.draw_prompt([PromptMessage("user", 1, 10)])
    body = msgspec.json.encode({"model": cluster.model, "max_tokens": 99, "ignore_eos": True, **prompt_fields}).decode()
    reader, writer = await asyncio.open_connection(cluster.routers[0].host, cluster.routers[0].port)
    writer.write(
        f"POST {api.CREATE_PATH} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {cluster.api_key}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    )
    log = TokenLog(EventParser(WORD_TEXTS, WORD_TOKEN_COUNT), None)
    log.offset_limit = 1000
    decode_event = chat_api.ChatDecoder(log) if api is chat_api else api.decode_event
    parser = EventStreamParser()
    while not log.token_count and not parser.is_complete:
        data = log.record_read(await reader.readuntil(b"\n\r\n"), 0)
        for name, event_id, payload in parser.parse_events(data):
            if api is chat_api and b'"role"' not in payload:
                # These workers also write characters of two tokens, which ChatDecoder does not know.
                log.next_offset = msgspec.json.decode(payload)["sequence_number"]
            elif isinstance(event := decode_event(name, event_id, payload), Tokens):
                log.next_offset += len(event.token_ids)
    writer.close()
    assert log.token_count


async def test_hosts_with_different_workloads_both_fail(cluster, allocate_port):
    options = {"cluster_file": cluster.cluster_file, "host_count": 2, "coordinator": f"127.0.0.1:{allocate_port()}"}
    results = await asyncio.gather(
        *(run_bench("bench-host", WORKLOAD_FILE, host_index=index, seed=index, **options) for index in range(2))
    )
    for result in results:
        assert result.returncode == 1
        assert "host 1 has another workload" in result.stderr


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"scale": 0}, "scale=0.0 must be a positive number"),
        ({"scale": "nan"}, "scale=nan must be a positive number"),
        ({"routers": 2}, "must be at least 3"),
        ({"duration": 0.5}, "must be less than duration_s=0.5"),
        ({"router_option": "verbose"}, "KEY=VALUE"),
        ({"history": WORKLOAD_FILE.parent}, "must be a new or empty directory"),
    ],
)
async def test_invalid_argument_is_refused_before_anything_starts(options, expected_message):
    result = await run_bench("bench", WORKLOAD_FILE, **options)
    assert result.returncode == 2
    assert expected_message in result.stderr
    assert "starting" not in result.stderr
