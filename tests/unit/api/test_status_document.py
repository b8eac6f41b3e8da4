import msgspec

from nobleflow.api.operations import ClusterTotals


def test_totals_of_release_0_2_0_decode_so_that_status_works_during_an_upgrade():
    names = (
        "worker_count free_slot_count stream_count delivered_token_count handoff_count pending_settlement_count "
        "ledger_outage_seconds unavailable_segment_count degraded_segment_count missing_copy_count"
    )

    totals = msgspec.convert(dict.fromkeys(names.split(), 3), ClusterTotals)

    assert (totals.missing_copy_count, totals.repairing_segment_count) == (3, 0)
