"""Gives the ledger its identity, and keeps a new ledger's cluster version from the routers of earlier releases.

Those adopt any version in the link's handshake, before they could notice that the ledger is not theirs.
"""

from functools import partial

from nobleflow.ledger.metadata.identity_rules import (
    ID_SUBJECT,
    INITIAL_VERSION_SUBJECT,
    LedgerIdentity,
    assign_identity,
    read_identity,
)
from nobleflow.ledger.metadata.version_rules import VERSION_SUBJECT
from nobleflow.ledger.state import StateKeys
from nobleflow.ledger.storage.interface import LedgerStorage
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.versions import FIRST_VERSION, ClusterVersion, VersionRange


async def load_identity(storage: LedgerStorage, previous: LedgerIdentity | None, newest_version: int) -> LedgerIdentity:
    """`storage` must be open, and `previous` is the result of this process's last call."""
    keys = StateKeys(fence_subjects={ID_SUBJECT, INITIAL_VERSION_SUBJECT, VERSION_SUBJECT})
    identity = await storage.run_transaction(keys, read_identity, ())
    if previous and previous.initial_version > FIRST_VERSION:
        if identity.ledger_id != previous.ledger_id:
            # This process may have its version only from that ledger, and must not raise another to it.
            raise ConfigError(f"the database no longer holds ledger_id={previous.ledger_id}; start the service again")
    elif storage.is_new or not identity.ledger_id:
        version = newest_version if storage.is_new else FIRST_VERSION
        identity = await storage.run_transaction(keys, partial(assign_identity, creator_version=version))
    return identity


def select_link_version(
    cluster_version: ClusterVersion, identity: LedgerIdentity | None, client_versions: VersionRange
) -> ClusterVersion:
    """Return what a link with a client of `client_versions` announces and adopts."""
    supported = cluster_version.supported
    if identity and client_versions.newest < identity.initial_version:
        return ClusterVersion(FIRST_VERSION, VersionRange(identity.initial_version, supported.newest))  # A refusal.
    if identity or client_versions.newest >= supported.newest:
        return cluster_version
    # A standby may belong to a new ledger too. The service closes this link once it has read the identity.
    link_version = ClusterVersion(supported.oldest, supported)
    link_version.listeners[lambda: cluster_version.raise_to(link_version.value)] = None
    return link_version
