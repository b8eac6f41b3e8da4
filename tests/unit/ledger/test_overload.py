from types import SimpleNamespace

from nobleflow.ledger import client as client_module
from nobleflow.ledger.client import MAX_QUEUE_SECONDS, LedgerClient
from nobleflow.protocol.ledger import GetWallets, LedgerResponse, WalletList


async def test_ledger_is_overloaded_only_while_its_answers_leave_old_calls_behind(monkeypatch):
    clock, requests = SimpleNamespace(now=100.0), []
    monkeypatch.setattr(client_module, "time", SimpleNamespace(monotonic=lambda: clock.now))
    async with LedgerClient([], None) as client:
        client.handle_probe_success(SimpleNamespace(address="ledger", send_request=requests.append))
        for _ in range(2):
            client.read_wallets(GetWallets(["alice"]), lambda _: None)
            client._flush_calls()
        clock.now += 2 * MAX_QUEUE_SECONDS
        states = [client.is_overloaded()]
        for request in requests:
            results = [WalletList([None])] * len(request.operations)
            client.handle_results(LedgerResponse(request.request_id, results), results)
            states.append(client.is_overloaded())

    assert states == [False, True, True, False]
