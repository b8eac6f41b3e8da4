import pytest

from nobleflow.protocol.streams import Assignment, StreamEnd, StreamInfo, StreamSummary

INFO = StreamInfo("receipt", "wallet", "model", 0, 260, False, (), b"")


@pytest.mark.parametrize(("first_credential_id", "expected_amount"), [("", 60), ("second", 260), (None, 260)])
def test_epochs_of_a_replaced_credential_are_not_paid(first_credential_id: str | None, expected_amount: int) -> None:
    assignments = [
        Assignment(1, "worker", 0, "first", 0.0, first_credential_id),
        Assignment(2, "worker", 200, "preempted", 1.0, "second"),
    ]
    summary = StreamSummary(INFO, assignments, 260, StreamEnd("length", 260, 1), is_settled=False)
    assert summary.get_payment() == ("worker", expected_amount)
