"""Which secrets a router uses when the other routers have other files."""

from copy import copy
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from nobleflow.protocol.credentials import Secrets, compute_secret_id, generate_secrets
from nobleflow.protocol.ledger import Revocations
from nobleflow.protocol.revocations import RevocationList
from nobleflow.protocol.secret_versions import compute_secret_versions
from nobleflow.router.runtime.secrets_sync import COMPARISONS_PER_FULL_POLL, SecretsSync, compute_versions_digest

BASE = generate_secrets()
OLD, NEW, EDITED = "o" * 32, "g1-" + "n" * 32, "e" * 32


class Network(SimpleNamespace):
    """By default, no digest reaches another process."""

    def publish_secrets_digest(self, digest):
        self.own_digest = digest

    def get_secrets_digest(self, process_id):
        return 0


async def compare_files(own: Secrets, *peer_files: Secrets) -> tuple[Secrets, RevocationList]:
    async def call_processes(process_ids, request):
        return [compute_secret_versions(peer_files[process_ids[0]])]

    infos = [SimpleNamespace(router_id=index, process_id=index) for index in range(len(peer_files))]
    membership = Network(
        list_peers=lambda: [SimpleNamespace(info=info, is_alive=True, is_retired=False) for info in infos]
    )
    revocations = RevocationList(secrets := copy(own))
    caller, info = SimpleNamespace(call_processes=call_processes), SimpleNamespace(router_id="own")
    await SecretsSync(secrets, revocations, info, membership, caller, lambda _: None).compare_with_routers()
    return secrets, revocations


@pytest.mark.parametrize("name", ["signing_secrets", "admin_tokens", "management_tokens"])
@pytest.mark.parametrize(
    ("own", "peers", "expected"),
    [
        pytest.param([OLD], [[OLD, NEW], [OLD]], [OLD], id="missed_add"),
        pytest.param([OLD, NEW], [[OLD, NEW], [NEW, OLD]], [NEW, OLD], id="missed_promote"),
        pytest.param([NEW, OLD], [[NEW, OLD], [NEW]], [NEW], id="missed_retire"),
        pytest.param([OLD], [[NEW], [NEW]], [], id="missed_all"),
        pytest.param([NEW], [[OLD], [OLD]], [NEW], id="ahead"),
        pytest.param([EDITED], [[NEW], [EDITED]], [EDITED], id="one_foreign_file"),
        pytest.param([EDITED, OLD], [[OLD], [OLD]], [EDITED, OLD], id="edited_without_generations"),
    ],
)
async def test_router_uses_the_newest_list_as_far_as_it_has_its_secrets(name, own, peers, expected) -> None:
    secrets, _ = await compare_files(*(replace(BASE, **{name: entries}) for entries in (own, *peers)))
    assert [entry for entry in getattr(secrets, name) if entry in own] == expected


async def test_router_that_lacks_the_new_secret_cancels_none_of_its_streams() -> None:
    _, revocations = await compare_files(*(replace(BASE, signing_secrets=[secret]) for secret in (OLD, NEW)))
    assert revocations.is_signing_secret_missing
    assert [revocations.is_secret_retired(compute_secret_id(secret)) for secret in (OLD, NEW)] == [True, False]


@pytest.mark.parametrize("own", [[OLD], [OLD, NEW], [NEW, OLD]], ids=["missed_all", "missed_promote", "missed_retire"])
async def test_retirement_in_the_ledger_needs_no_router_that_is_ahead(own) -> None:
    secrets, revocations = await compare_files(*[replace(BASE, signing_secrets=own)] * 3)
    old_id, new_id = map(compute_secret_id, (OLD, NEW))

    revocations.add_revocations(Revocations(1, [], [], retired_secrets=[(old_id, new_id)]))

    assert OLD not in secrets.signing_secrets
    assert revocations.is_signing_secret_missing == (NEW not in own) == (secrets.signing_secrets != [NEW])
    assert revocations.is_secret_retired(old_id) and not revocations.is_secret_retired(new_id)


async def test_departed_routers_do_not_vote_for_the_old_secret() -> None:
    old_file, new_file = (replace(BASE, signing_secrets=[secret]) for secret in (OLD, NEW))
    files = dict.fromkeys(range(4), old_file)

    async def call_processes(process_ids, request):
        return [compute_secret_versions(files[process_ids[0]])]

    def list_peers():
        return [
            SimpleNamespace(info=SimpleNamespace(router_id=key, process_id=key), is_alive=True, is_retired=False)
            for key in files
        ]

    revocations = RevocationList(secrets := copy(old_file))
    network = Network(list_peers=list_peers, call_processes=call_processes)
    sync = SecretsSync(secrets, revocations, SimpleNamespace(router_id="own"), network, network, lambda _: None)
    await sync.compare_with_routers()
    files = dict.fromkeys(range(2), new_file)
    await sync.compare_with_routers()
    assert revocations.is_signing_secret_missing


@pytest.mark.parametrize("is_wrong_router_removed", [False, True])
async def test_one_wrong_file_retires_no_secret_while_the_third_router_is_down(is_wrong_router_removed) -> None:
    files = [replace(BASE, signing_secrets=[secret]) for secret in (OLD, NEW)]
    infos = [SimpleNamespace(router_id=index, process_id=index) for index in range(2)]
    correct_peer, wrong_peer = peers = [SimpleNamespace(info=info, is_alive=True, is_retired=False) for info in infos]

    async def call_processes(process_ids, request):
        return [compute_secret_versions(files[process_ids[0]])]

    revocations = RevocationList(secrets := copy(files[0]))
    network = Network(list_peers=lambda: peers, call_processes=call_processes)
    sync = SecretsSync(secrets, revocations, SimpleNamespace(router_id="own"), network, network, lambda _: None)
    await sync.compare_with_routers()
    correct_peer.is_alive = False
    wrong_peer.is_alive, wrong_peer.is_retired = not is_wrong_router_removed, is_wrong_router_removed
    await sync.compare_with_routers()
    assert secrets.signing_secrets == [OLD]


async def test_wrong_file_that_responds_first_is_never_followed(caplog) -> None:
    await compare_files(*(replace(BASE, signing_secrets=[secret]) for secret in (OLD, NEW, OLD)))
    assert caplog.messages == []


async def test_router_that_missed_add_withholds_no_pay_for_the_new_secret() -> None:
    files = (replace(BASE, signing_secrets=entries) for entries in ([OLD], [OLD], [NEW, OLD]))
    _, revocations = await compare_files(*files)
    assignment = SimpleNamespace(worker_id="worker", credential_id="", secret_id=compute_secret_id(NEW))
    assert not revocations.is_payee_revoked(assignment, is_secret_confirmed=True)


async def test_worker_of_a_retired_secret_earns_nothing_under_a_new_leader():
    _, revocations = await compare_files(replace(BASE, signing_secrets=[NEW]))
    assignment = SimpleNamespace(worker_id="worker", credential_id="", secret_id=compute_secret_id(OLD))
    if not revocations.is_secret_retired(assignment.secret_id):
        pytest.fail("the secret of the assignment is not retired")

    # The leader has only the ASSIGN record, and no report from the worker's job.
    assert revocations.is_payee_revoked(assignment, is_secret_confirmed=False)


async def test_router_is_asked_only_when_its_digest_changes_and_in_each_full_poll() -> None:
    own_file = peer_file = replace(BASE, signing_secrets=[OLD, NEW])
    peer = SimpleNamespace(info=SimpleNamespace(router_id=0, process_id=0), is_alive=True, is_retired=False)
    calls = []

    async def call_processes(process_ids, request):
        calls.append(request)
        return [compute_secret_versions(peer_file)]

    network = Network(list_peers=lambda: [peer], call_processes=call_processes)
    network.get_secrets_digest = lambda _: compute_versions_digest(compute_secret_versions(peer_file))
    revocations = RevocationList(secrets := copy(own_file))
    sync = SecretsSync(secrets, revocations, SimpleNamespace(router_id="own"), network, network, lambda _: None)
    for _ in range(COMPARISONS_PER_FULL_POLL):
        await sync.compare_with_routers()
    assert len(calls) == 2 and network.own_digest == network.get_secrets_digest(0)
    peer_file = replace(BASE, signing_secrets=[NEW])
    await sync.compare_with_routers()
    assert secrets.signing_secrets == [NEW]
