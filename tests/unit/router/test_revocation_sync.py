"""A router's revocation list survives a restart and a restore of the ledger, and passes between routers."""

import asyncio
import time
from pathlib import Path
from types import SimpleNamespace

from nobleflow.protocol.credentials import WorkerCredential, generate_secrets
from nobleflow.protocol.ledger import MAX_BULK_ITEMS, Revocations
from nobleflow.protocol.revocations import RevocationList
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.router.runtime.revocation_store import RevocationStore
from nobleflow.router.runtime.revocation_sync import RevocationSync
from tests.support.waiting import wait_until

SECRETS = generate_secrets()


class Router:
    """One process that can call `peer`."""

    def __init__(self, path: Path, peer: "Router | None" = None) -> None:
        self.info = SimpleNamespace(router_id=path.name, process_id=path.name, boot_id=time.monotonic_ns())
        self.peer = peer
        self.revocations = RevocationList(SECRETS)
        version = ClusterVersion(3)
        self.sync = RevocationSync(self.revocations, RevocationStore(path, version), self.info, self, self, version)

    def list_peers(self) -> list[SimpleNamespace]:
        return [SimpleNamespace(info=self.peer.info, is_alive=True, is_retired=False)]

    def watch_digest(self, get_digest, handle_mismatch) -> None:
        self.get_digest, self.handle_mismatch = get_digest, handle_mismatch

    async def call_processes(self, process_ids, request):
        return [self.peer.sync.answer_pull(request)]

    def receive_from_ledger(self, revocations: Revocations) -> None:
        self.revocations.add_revocations(revocations)
        self.sync.confirm_by_ledger(time.monotonic())


async def test_router_without_the_ledger_pulls_every_page_from_a_peer(tmp_path: Path) -> None:
    peer = Router(tmp_path / "peer")
    router = Router(tmp_path / "router", peer)
    keys = [("alice", f"key-{index}") for index in range(MAX_BULK_ITEMS + 1)]
    for page in (keys, [("bob", "key")]):
        peer.receive_from_ledger(Revocations(0, page, []))
        await router.sync.pull_from_routers()
        assert all(router.revocations.is_key_revoked(*key) for key in page)
    assert router.revocations.confirmed_at > 0


async def test_digest_mismatches_pull_every_renewal_and_no_other_entry(tmp_path: Path) -> None:
    peer = Router(tmp_path / "peer")
    router = Router(tmp_path / "router", peer)
    renewals = [("renewed", f"worker-{index}", "secret") for index in range(MAX_BULK_ITEMS + 1)]
    peer.revocations.add_entries([("key", "alice", "key"), *renewals])
    task = asyncio.create_task(router.sync.follow_renewals())
    await wait_until(lambda: hasattr(router, "get_digest"))

    def receive_gossip() -> bool:
        if is_different := router.get_digest() != peer.revocations.renewal_digest:
            router.handle_mismatch(peer.info.process_id)
        return is_different

    await wait_until(lambda: not receive_gossip())
    task.cancel()
    assert router.revocations.entries == renewals


async def test_new_router_learns_a_suspension_that_the_restored_ledger_lacks(tmp_path: Path) -> None:
    peer = Router(tmp_path / "peer")
    router = Router(tmp_path / "router", peer)
    peer.revocations.add_entries([("suspended", "liar", "1000")])
    tasks = [asyncio.create_task(item.sync.follow_renewals()) for item in (peer, router)]
    await wait_until(lambda: hasattr(router, "get_digest"))
    assert router.get_digest() != peer.get_digest()

    router.handle_mismatch(peer.info.process_id)

    await wait_until(lambda: router.get_digest() == peer.get_digest())
    assert router.revocations.find_suspension("liar")
    for task in tasks:
        task.cancel()


async def test_only_an_intact_file_lets_restarted_routers_confirm_each_other(tmp_path: Path) -> None:
    path = tmp_path / "peer"
    earlier_boot = Router(path)
    earlier_boot.receive_from_ledger(Revocations(1, [("alice", "key")], []))
    await earlier_boot.sync.store_entries()

    router = Router(tmp_path / "router", Router(path))
    assert router.peer.revocations.confirmed_at < 0
    await router.sync.pull_from_routers()
    assert router.revocations.confirmed_at > 0 and router.revocations.is_key_revoked("alice", "key")

    path.write_bytes(path.read_bytes()[:-1])
    router = Router(tmp_path / "router", Router(path))
    await router.sync.pull_from_routers()
    assert router.revocations.confirmed_at < 0


def test_reissue_after_a_restore_refuses_the_credential_that_the_ledger_lost() -> None:
    informed_list, new_list = RevocationList(SECRETS), RevocationList(SECRETS)
    informed_list.add_revocations(Revocations(2, [], [], [("w", "before"), ("w", "lost")]))
    for revocations in (informed_list, new_list):
        revocations.add_revocations(Revocations(2, [], [], [("w", "before"), ("w", "after")]))
        accepted_ids = [
            credential.credential_id
            for credential in (WorkerCredential("w", name, "") for name in ("", "before", "lost", "after"))
            if not (revocations.find_worker_refusal(credential) or revocations.is_credential_unknown(credential))
        ]
        assert accepted_ids == ["after"]


def test_credential_that_the_restored_ledger_no_longer_pays_is_refused() -> None:
    revocations = RevocationList(SECRETS)
    revocations.add_entries([("replaced", "w", ""), ("issued", "w", "lost")])
    revocations.add_revocations(Revocations(2, [], [], [("w", "newest"), ("w", "lost")]))
    assert revocations.find_worker_refusal(WorkerCredential("w", "newest", ""))
