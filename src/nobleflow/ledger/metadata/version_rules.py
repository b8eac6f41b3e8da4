"""The ledger's copy of the cluster version. It is a row of `fences`, which every later schema must keep readable."""

from nobleflow.ledger.state import LedgerState
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.ledger import CountResult, OperationError, RaiseClusterVersion
from nobleflow.protocol.versions import FIRST_VERSION, ClusterVersion

VERSION_SUBJECT = "cluster_version"
SELECT_VERSION = f"SELECT coalesce(max(next_attempt), {FIRST_VERSION}) FROM fences WHERE subject = '{VERSION_SUBJECT}'"


def store_version(state: LedgerState, version: int) -> None:
    if version > state.fences.get(VERSION_SUBJECT, FIRST_VERSION):
        state.fences[VERSION_SUBJECT] = state.changes.fences[VERSION_SUBJECT] = version


def raise_cluster_version(state: LedgerState, operation: RaiseClusterVersion) -> CountResult | OperationError:
    if refusal := ClusterVersion(operation.version).find_refusal():
        return OperationError("conflict", f"the ledger cannot adopt {refusal}")
    store_version(state, operation.version)
    return CountResult(1)


def check_version(version: int) -> None:
    if refusal := ClusterVersion(version).find_refusal():
        raise ConfigError(f"the ledger has {refusal}")
