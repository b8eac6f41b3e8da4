"""The ledger's record of invitations, workers and unpaid answers, in each storage."""

import asyncio

import pytest

from nobleflow.ledger.administration import record_workers, require_known_worker, revoke_invitation
from nobleflow.ledger.client import LedgerError
from nobleflow.protocol.ledger import (
    ClaimWorker,
    CreateInvitation,
    GetInvitation,
    GetWorkerAccounts,
    ListEnrollments,
    ListInvitations,
    ListWorkerAccounts,
    RedeemInvitation,
    ReissueCredential,
    RevokeWorker,
    Settle,
)
from tests.integration.ledger.support import build_reserve, run_ledger


async def redeem_invitation(client, worker_id, invitation_id="club"):
    """Return the message of the refusal, or None."""
    try:
        await client.execute(RedeemInvitation(invitation_id, worker_id), 60)
    except LedgerError as error:
        return error.message
    return None


async def test_limit_is_exact_for_concurrent_repeats_on_two_services_and_after_a_restart(database, allocate_port):
    worker_ids = [f"club-{index:02}" for index in range(30)]
    async with (
        run_ledger(database.create_storage(), allocate_port()) as first,
        run_ledger(database.create_storage(), allocate_port()) as second,
    ):
        await first.execute(CreateInvitation("club", 7, 4), 60)
        refusals, other_refusals = await asyncio.gather(
            asyncio.gather(*(redeem_invitation(first, id_) for id_ in worker_ids * 2)),
            asyncio.gather(*(redeem_invitation(second, id_) for id_ in reversed(worker_ids))),
        )
    assert refusals == other_refusals[::-1] * 2
    enrolled_ids = [id_ for id_, refusal in zip(worker_ids, refusals, strict=False) if refusal is None]
    assert len(enrolled_ids) == 7

    async with run_ledger(database.create_storage(), allocate_port()) as client:
        assert (await client.execute(ListEnrollments())).worker_ids == enrolled_ids
        assert await redeem_invitation(client, enrolled_ids[0]) is None
        assert "has reached max_volunteers=7" in await redeem_invitation(client, "club-new")
        (invitation,) = (await client.execute(CreateInvitation("club", 7, 4))).invitations
        assert (invitation.volunteer_count, invitation.max_slots) == (7, 4)


async def test_revocations_stop_a_redemption_and_lists_have_pages(ledger):
    invitation_ids = ["a", "a-b", "a0", "club", "z"]
    await asyncio.gather(*(ledger.execute(CreateInvitation(id_, 5, 8)) for id_ in invitation_ids))
    await asyncio.gather(*(redeem_invitation(ledger, id_) for id_ in ("joined", "reissued", "revoked")))
    await asyncio.gather(ledger.execute(ReissueCredential("reissued", "new")), ledger.execute(RevokeWorker("revoked")))
    assert (await revoke_invitation(ledger, "club", 5)).is_revoked

    assert await redeem_invitation(ledger, "joined") is None
    assert "was revoked" in await redeem_invitation(ledger, "late")
    assert "does not exist" in await redeem_invitation(ledger, "late", "unknown")
    for worker_id in ("reissued", "revoked"):
        assert "revoked or reissued" in await redeem_invitation(ledger, worker_id)
    for operation, message in ((CreateInvitation("club", 5, 8), "revoked"), (CreateInvitation("a", 6, 8), "exists")):
        with pytest.raises(LedgerError, match=message):
            await ledger.execute(operation)
    assert (await ledger.execute(GetInvitation("club"))).invitations[0].volunteer_count == 3

    for index, after in enumerate([None, *invitation_ids]):
        page = await ledger.execute(ListInvitations(after, 2))
        assert [invitation.invitation_id for invitation in page.invitations] == invitation_ids[index : index + 2]
    assert (await ledger.execute(ListEnrollments("joined", 1))).worker_ids == ["reissued"]


async def test_claim_replaces_only_the_expected_process_and_any_record_makes_a_worker_known(ledger):
    claims = [ClaimWorker("w"), ClaimWorker("w", 1), ClaimWorker("w", 2), ClaimWorker("w"), ClaimWorker("w", 2, 1)]
    assert [(await ledger.execute(claim)).process_id for claim in claims][1:] == [1, 1, 1, 2]

    await ledger.execute(reserve := build_reserve(5))
    await ledger.execute(Settle(reserve.receipt, 5, "paid", 5))
    await asyncio.gather(record_workers(ledger, ["enrolled"], 5), ledger.execute(RevokeWorker("revoked")))
    await asyncio.gather(*(require_known_worker(ledger, id_, 5) for id_ in ("w", "paid", "enrolled", "revoked")))
    with pytest.raises(LedgerError, match="never enrolled"):
        await require_known_worker(ledger, "unknown", 5)


async def test_log_counts_each_unpaid_answer_once_by_its_cause(ledger, database):
    for cause in ("silent", "silent", "interrupted"):
        await ledger.execute(reserve := build_reserve(5))
        settle = Settle(reserve.receipt, 5, None, 0, "alice", unpaid_causes=(("laptop", cause),))
        await asyncio.gather(ledger.execute(settle), ledger.execute(settle))

    (account,) = (await ledger.execute(GetWorkerAccounts(["laptop"]))).accounts
    assert account.unpaid_counts == ({"silent": 2, "interrupted": 1} if database.has_log else {})
    assert (await ledger.execute(ListWorkerAccounts())).accounts == [account] * database.has_log
