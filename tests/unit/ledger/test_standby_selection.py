"""Which standbys an upgraded primary makes synchronous, and therefore candidates for a failover."""

from types import SimpleNamespace

import pytest

from nobleflow.ledger.node.version1 import patroni_guards


@pytest.mark.parametrize(
    ("connected_names", "expected_names"), [({"upgraded", "outdated"}, {"upgraded"}), ({"outdated"}, {"outdated"})]
)
def test_node_of_the_previous_release_is_synchronous_only_as_the_last_standby(
    tmp_path, monkeypatch, connected_names, expected_names
):
    def get_sync_state(handler, cluster):
        return SimpleNamespace(active={member.name for member in cluster.members} & connected_names)

    monkeypatch.setattr(patroni_guards, "_get_sync_state", get_sync_state)
    members = [
        SimpleNamespace(name="upgraded", tags={"replayed_timeline": "1:"}),
        SimpleNamespace(name="outdated", tags={}, data={"replication_state": "streaming", "timeline": 1}),
    ]
    handler = SimpleNamespace(_postgresql=SimpleNamespace(data_dir=str(tmp_path)))

    state = patroni_guards._get_verified_sync_state(handler, SimpleNamespace(members=members, sync=None))

    assert state.active == expected_names
