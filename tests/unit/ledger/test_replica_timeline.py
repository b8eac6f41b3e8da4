"""A standby's timeline is read while its server may be stopping."""

from unittest.mock import MagicMock

from patroni.psycopg import OperationalError

from nobleflow.ledger.node.version1.patroni_loop import fetch_replica_timeline


def test_lost_connection_gives_no_timeline_and_logs_no_traceback(caplog):
    server = MagicMock()
    cursor = server.get_replication_connection_cursor.return_value.__enter__.return_value
    server.get_replication_connection_cursor.return_value.__exit__.return_value = False
    cursor.fetchone.return_value = ("system", 3, "0/0", None)
    assert fetch_replica_timeline(server) == 3

    cursor.execute.side_effect = OperationalError("server closed the connection unexpectedly")

    assert fetch_replica_timeline(server) is None
    assert [(record.levelname, record.exc_info) for record in caplog.records] == [("WARNING", None)]
