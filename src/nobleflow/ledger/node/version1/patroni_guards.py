"""Guards on Patroni's effects: its writes to etcd, the standbys that may acknowledge, and the removal of databases.

Patroni decides from a cache of etcd, and may be paused between a decision and its effect. So each guard is at the
effect, and holds on every path that leads there. They replace internals of Patroni, whose version is therefore pinned.
"""

import logging
from functools import partial
from typing import Any

import patroni.postgresql
from patroni.config import Config
from patroni.dcs import SyncState
from patroni.dcs.etcd3 import PatroniEtcd3Client, base64_decode, base64_encode
from patroni.postgresql import Postgresql
from patroni.postgresql.config import ConfigHandler
from patroni.postgresql.sync import SyncHandler

from nobleflow.ledger.node.postgres_settings import NO_STANDBY_NAME
from nobleflow.ledger.node.version1.patroni_loop import LedgerHa, select_following_members

_call_rpc = PatroniEtcd3Client.call_rpc
_set_standby_names = ConfigHandler.set_synchronous_standby_names
_process_parameters = Config._process_postgresql_parameters
_get_sync_state = SyncHandler.current_state

logger = logging.getLogger(__name__)


def install_guards() -> None:
    PatroniEtcd3Client.call_rpc = call_guarded_rpc
    ConfigHandler.set_synchronous_standby_names = _set_explicit_standby_names
    SyncHandler.current_state = _get_verified_sync_state
    Postgresql.remove_data_directory = Postgresql.move_data_directory = _keep_data_directory
    patroni.ha.Ha = LedgerHa
    # Patroni would ignore the local value of max_connections, wal_keep_size and some other parameters.
    Config._process_postgresql_parameters = staticmethod(lambda values, *_, **__: _process_parameters(values))
    # Patroni names the first standby only after it has seen the promotion end, for which it polls once a second.
    patroni.postgresql.polling_loop = partial(patroni.postgresql.polling_loop, interval=0.05)


def call_guarded_rpc(client: Any, method: str, fields: dict[str, Any], retry: object = None) -> Any:
    """Let only a node that the sync key names write the leader key, and only such a leader write the sync key.

    Both conditions are part of the write's own transaction. An empty response means that the write failed.
    """
    put = fields["success"][0].get("request_put") if method == "/kv/txn" else fields if method == "/kv/put" else None
    if not put:
        return _call_rpc(client, method, fields, retry)
    store = client._etcd3
    leader_key, sync_key = base64_encode(store.leader_path), base64_encode(store.sync_path)
    if put["key"] in (leader_key, sync_key):
        [entry] = _call_rpc(client, "/kv/range", {"key": sync_key}, retry)["kvs"]
        sync_value = base64_decode(entry["value"])
        if method == "/kv/put" or not SyncState.from_node(0, sync_value).matches(store._name, True):
            logger.warning("refused to write key=%s with sync=%s", base64_decode(put["key"]), sync_value)
            return {}
        conditions = [{"key": sync_key, "target": "MOD", "mod_revision": entry["mod_revision"]}]
        if put["key"] == sync_key:
            conditions.append({"key": leader_key, "target": "VALUE", "value": base64_encode(store._name)})
        for transaction in (fields, *(request["request_txn"] for request in fields.get("failure", []))):
            transaction["compare"] = [*transaction["compare"], *conditions]
    return _call_rpc(client, method, fields, retry)


def _set_explicit_standby_names(config: Any, value: str | None) -> Any:
    """With no name a commit would wait for nobody, and with `*` any replication client could acknowledge it."""
    return _set_standby_names(config, NO_STANDBY_NAME if value in (None, "*") else value)


def _get_verified_sync_state(handler: Any, cluster: Any) -> Any:
    """Offer Patroni only standbys on the primary's timeline. PostgreSQL would accept a diverged one's position."""
    return _get_sync_state(handler, select_following_members(cluster, handler._postgresql.data_dir))


def _keep_data_directory(postgresql: Any) -> None:
    logger.info("keeping data_dir=%s until a clone replaces it", postgresql.data_dir)
