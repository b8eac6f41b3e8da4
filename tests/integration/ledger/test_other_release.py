import msgspec
import pytest

from nobleflow.ledger.client import LedgerUnavailableError
from nobleflow.network.link import serve_links
from nobleflow.protocol.ledger import (
    Audit,
    CommitCounts,
    FindFinishedReceipts,
    FinishedReceipts,
    LedgerRequest,
    OperationError,
    RecordGeneration,
    ReserveResult,
    SegmentRecord,
    Settle,
    SettleResult,
)
from tests.integration.ledger.support import LINK_OPTIONS, Client, build_reserve, create_segment_id
from tests.support.waiting import wait_until


class ScriptedService:
    """Answers every operation with `result`, except for the probe."""

    def __init__(self, result):
        self.result = result

    def accept_link(self, link):
        self._link = link
        return self

    def receive_frame(self, payload):
        request = msgspec.msgpack.decode(payload, type=LedgerRequest)
        result = self.result if request.request_id else CommitCounts([])
        self._link.send_frame(msgspec.msgpack.encode([request.request_id, [result] * len(request.operations), 0]))

    def handle_close(self):
        pass


@pytest.mark.parametrize(
    ("method_name", "operation", "result"),
    [
        ("record_generation", RecordGeneration(create_segment_id(), 2), SegmentRecord(3)),
        ("find_finished_receipts", FindFinishedReceipts([build_reserve().receipt]), FinishedReceipts(["finished"])),
    ],
)
async def test_refusal_is_no_answer_for_a_restarted_member(allocate_port, caplog, method_name, operation, result):
    service, port, results = ScriptedService(OperationError("invalid", "invalid operation")), allocate_port(), []
    server = await serve_links("127.0.0.1", port, LINK_OPTIONS, service.accept_link)
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        getattr(client, method_name)(operation, results.append)
        await wait_until(lambda: "ledger refused an operation" in caplog.messages)
        service.result = result

        assert await wait_until(lambda: results) == [result]
    server.close()


@pytest.mark.parametrize(
    ("method_name", "operation", "code", "result"),
    [
        ("settle", Settle(build_reserve().receipt, 3, None, 0), "invalid", SettleResult("settled")),
        ("settle", Settle(build_reserve().receipt, 3, None, 0), "undecodable", SettleResult("settled")),
        ("reserve", build_reserve(), "undecodable", ReserveResult("reserved", 10)),
    ],
)
async def test_operation_that_the_service_does_not_understand_is_reported_and_repeated(
    allocate_port, caplog, monkeypatch, method_name, operation, code, result
):
    monkeypatch.setattr("nobleflow.ledger.client.REFUSAL_RETRY_SECONDS", 0.05)
    service, port, results = ScriptedService(OperationError(code, "invalid operation")), allocate_port(), []
    server = await serve_links("127.0.0.1", port, LINK_OPTIONS, service.accept_link)
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        getattr(client, method_name)(operation, results.append)
        await wait_until(lambda: any(record.levelname == "ERROR" for record in caplog.records))
        service.result = result

        assert await wait_until(lambda: results) == [result]
    server.close()


async def test_undecodable_answer_fails_a_command_but_not_a_settlement(allocate_port):
    service, port, results = ScriptedService(["result_of_another_release"]), allocate_port(), []
    server = await serve_links("127.0.0.1", port, LINK_OPTIONS, service.accept_link)
    async with Client([f"127.0.0.1:{port}"], LINK_OPTIONS) as client:
        client.settle(Settle(build_reserve().receipt, 0, None, 0), results.append)

        with pytest.raises(LedgerUnavailableError, match="upgrade the ledger"):
            await client.execute(Audit(), timeout_seconds=None)

        service.result = SettleResult("settled")
        assert await wait_until(lambda: results) == [service.result]
    server.close()
