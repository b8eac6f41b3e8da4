"""A volunteer's crash while joining enrolls no second worker, and the standing explains every cause."""

import asyncio
import ssl
from typing import get_args

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from nobleflow.cli.worker_access import find_credential_file
from nobleflow.protocol.invitations import JOIN_SECRET_HEADER
from nobleflow.protocol.standing import QuarantineStatus, WorkerStatus
from nobleflow.protocol.worker import WORKER_PATH, Rejected
from nobleflow.scheduling.messages import Condition
from nobleflow.worker.enrollment import VolunteerClient
from nobleflow.worker.interface import WorkerError
from nobleflow.worker.standing import describe_standing, explain_unpaid_answer, list_restrictions
from nobleflow.worker.status import StatusObserver


async def test_every_attempt_has_the_same_secret_until_the_credential_is_stored(tmp_path):
    async def answer_request(request):
        join_secrets.append(request.headers[JOIN_SECRET_HEADER])
        return responses.pop(0)

    responses = [
        web.Response(status=503),
        web.Response(status=302, headers={"Location": WORKER_PATH}),
        web.json_response({"worker_id": "a", "credential": "nfw.a.0\nother"}),
        web.json_response({"worker_id": "a", "credential": "nfw.a.0"}),
    ]
    application, join_secrets, events, file = web.Application(), [], [], tmp_path / "credentials" / "a"
    application.router.add_post(WORKER_PATH, answer_request)
    async with TestServer(application) as server:
        client = VolunteerClient([f"ws://127.0.0.1:{server.port}"], ssl.create_default_context())
        for message in ("HTTP 302", "malformed credential"):
            with pytest.raises(WorkerError, match=message):
                await asyncio.to_thread(client.redeem_invitation, "nfi.a.0", file, events.append)
            assert not file.exists()
        for _ in range(2):
            await asyncio.to_thread(client.redeem_invitation, "nfi.a.0", file, events.append)

    assert join_secrets == join_secrets[:1] * 4
    assert (list(file.parent.iterdir()), file.read_text()) == ([file], "nfw.a.0\n")
    assert [type(event).__name__ for event in events] == ["JoinDelayed", "Enrolled"]


def test_stored_credential_is_found_only_for_its_router(tmp_path, monkeypatch):
    monkeypatch.setattr("nobleflow.cli.worker_access.DEFAULT_PAUSE_DIR", tmp_path)
    file = find_credential_file(None, ["wss://a.example:8401"])
    file.parent.mkdir()
    file.touch()
    assert find_credential_file(None, ["wss://b.example:8401", "wss://A.example:8401/v1/worker"]) == file
    assert not find_credential_file(None, ["wss://b.example:8401"]).exists()


@pytest.mark.parametrize("cause", sorted({*get_args(Condition), "preempted", "interrupted", "revoked"} - {"healthy"}))
def test_each_cause_of_an_unpaid_answer_has_its_own_explanation(cause):
    assert explain_unpaid_answer(cause) != explain_unpaid_answer(None)


def test_standing_counts_the_handoffs_that_have_no_recorded_cause():
    status = WorkerStatus("a", handoff_count=5, unpaid_counts={"silent": 2, "interrupted": 4})
    status.quarantine = QuarantineStatus(3, 7.5, "false_stop")
    assert list(status.count_unpaid_answers().items()) == [("interrupted", 4), ("unknown", 3), ("silent", 2)]
    lines = describe_standing(status)
    assert "Unpaid answers: 9." in lines and lines[-1].startswith("Quarantine 3 (false_stop) lasts another 7.5 s: ")


@pytest.mark.parametrize(
    ("audit_state", "kinds"),
    [("probation", ["withheld"]), ("suspended", ["audit", "withheld"]), ("convicted", ["audit", "withheld"])],
)
def test_withheld_pay_is_promised_only_to_a_worker_without_a_failed_audit(audit_state, kinds):
    restrictions = list_restrictions(WorkerStatus("a", balance=90, withheld=70, audit_state=audit_state))
    assert list(restrictions) == kinds and "70 credits" in restrictions["withheld"]
    assert ("release them" in restrictions["withheld"]) == (audit_state == "probation")


def test_suspension_is_printed_once_also_after_another_failure():
    observer = StatusObserver((events := []).append)
    observer.handle_disconnected("connection refused")
    for _ in range(2):
        observer.handle_refusal(Rejected("suspended", is_permanent=False))
        observer.handle_disconnected("suspended")
    assert [event.reason for event in events] == ["connection refused", "suspended"]
