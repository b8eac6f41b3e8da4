"""The counts of processes that started at different times decay equally."""

from unittest.mock import Mock

from nobleflow.streams.admission.unpaid_work import HALF_LIFE_SECONDS, UnpaidWork

REQUEST = Mock(wallet_id="wallet", is_non_streaming=True)


def list_limited_times(charged_count, discarded_count):
    """One process charges the wallet, and another discards its tokens. They halve their counts 400 s apart."""
    tables = [Mock(), Mock()]
    processes = [UnpaidWork(item, Mock(), boot_id) for boot_id, item in enumerate(tables)]
    processes[0].check_timeouts(HALF_LIFE_SECONDS)
    limited_times = []
    for now in range(1000, 4000, 50):
        for process in processes:
            process.check_timeouts(now)
        if now == 1000:
            processes[0].record_end("wallet", charged_count, 0)
            processes[1].record_end("wallet", 0, discarded_count)
        first, second = (item.add_table.call_args.args[0] for item in tables)
        for sender, receiver in (first, second), (second, first):
            if message := sender.build_message(list(sender.keys), now):
                receiver.merge_entries(message, now)
        if now > 1100 and any(process.needs_permit(REQUEST) for process in processes):
            limited_times.append(now)
    return limited_times


def test_wallet_that_paid_for_more_than_it_left_is_never_limited():
    assert list_limited_times(40_000, 30_000) == []


def test_excess_of_twice_the_allowance_limits_for_one_half_life():
    assert list_limited_times(21_700, 30_000) == list(range(1150, 1650, 50))
