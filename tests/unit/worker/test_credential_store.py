from pathlib import Path

from nobleflow.worker.credentials import CredentialStore


def test_renewal_that_one_router_refused_is_used_when_it_arrives_again(tmp_path: Path) -> None:
    store = CredentialStore("nfw.w1.old", tmp_path / "credential")
    store.save_renewal("nfw.w1.new")
    assert store.discard_credential("nfw.w1.new") and store.credential == "nfw.w1.old"
    store.save_renewal("nfw.w1.new")
    assert store.credential == "nfw.w1.new"
