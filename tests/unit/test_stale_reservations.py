"""Which answers of the routers let `receipt release-ended` release a reservation."""

from unittest.mock import Mock

import pytest

from nobleflow.cli.admin_client import AdminRefusalError
from nobleflow.cli.stale_reservations import MIN_UNKNOWN_AGE_SECONDS, is_stream_ended
from nobleflow.streams.messages import NOT_FOUND_MESSAGE


def create_refusing_client(message, status):
    return Mock(send_request=Mock(side_effect=AdminRefusalError(message, status)))


@pytest.mark.parametrize(("message", "status"), [(NOT_FOUND_MESSAGE, 404), ("expired", 410)])
def test_unknown_stream_has_ended_unless_it_may_yet_be_accepted(message, status):
    assert is_stream_ended(create_refusing_client(message, status), "receipt", MIN_UNKNOWN_AGE_SECONDS)
    with pytest.raises(AdminRefusalError):
        is_stream_ended(create_refusing_client(message, status), "receipt", 1)


@pytest.mark.parametrize("status", [401, 404, 429])
def test_other_refusal_releases_nothing(status):
    with pytest.raises(AdminRefusalError):
        is_stream_ended(create_refusing_client("from a proxy", status), "receipt", 3600)


def test_stream_with_a_pending_settlement_keeps_its_reservation():
    stream = {"end": {"reason": "stop"}, "is_settled": False, "is_settlement_refused": False}
    assert not is_stream_ended(Mock(send_request=Mock(return_value=stream)), "receipt", 3600)
