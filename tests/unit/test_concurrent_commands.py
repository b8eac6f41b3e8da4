"""A command that changes a part of something keeps what another has changed since it read that."""

from typer.testing import CliRunner

from nobleflow.cli import keys, secrets
from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.network.secrets_file import read_secrets
from nobleflow.protocol.keys import KeyLimits
from nobleflow.protocol.ledger import CreateKey, CreateWallets, FindKey, SetKeyLimits


def test_key_limit_keeps_a_concurrent_change_of_another_limit(monkeypatch):
    state = LedgerState(has_log=True)
    apply_operation(state, CreateWallets(["alice"], 100))
    apply_operation(state, CreateKey("alice", "key", KeyLimits(tokens_per_minute=9, models=("m",))))

    def execute_after_another(_, operation):
        apply_operation(state, SetKeyLimits("alice", "key", KeyLimits(budget=10, models=("m",))))
        operation.attempt = apply_operation(state, operation).next_attempt
        return apply_operation(state, operation)

    monkeypatch.setattr(keys.LedgerAccess, "execute", execute_after_another)
    monkeypatch.setattr(keys, "_find_key", lambda _, *name: apply_operation(state, FindKey(*name)).keys[0])

    result = CliRunner().invoke(keys.app, "key limit alice key --requests-per-minute 600 --models unlimited")

    assert (result.exit_code, state.keys["alice", "key"].limits) == (0, KeyLimits(600, budget=10))


def test_rotation_fails_if_another_has_changed_the_file_during_its_question(monkeypatch, tmp_path):
    path = tmp_path / "secrets.json"

    def rotate(kind, step):
        return CliRunner().invoke(secrets.secrets_app, ["rotate", str(path), "--kind", kind, "--step", step])

    secrets.generate_secrets_file(path)
    assert [rotate("admin", step).exit_code for step in ("add", "promote")] == [0, 0]
    monkeypatch.setattr("typer.confirm", lambda *_, **__: rotate("cluster", "add"))

    assert "has changed meanwhile" in str(rotate("admin", "retire").exception)

    assert len(read_secrets(path).cluster_secrets) == 2
