"""A leader reports a worker's timeout only if no router may have caused it."""

from unittest.mock import Mock

import pytest

from nobleflow.scheduling.handoff.job_proxy import JobProxy
from nobleflow.scheduling.messages import ReportTimeout

REGISTRY_ID = 7


@pytest.mark.parametrize("late_role", [None, "leader", "registry"])
def test_timeout_is_reported_unless_a_router_was_late_at_any_time_of_the_attempt(late_role):
    outbox = Mock()
    job = JobProxy(outbox, Mock(), Mock(), "worker", REGISTRY_ID, 1.0)
    job.report = Mock(has_recent_delay=late_role == "registry")
    outbox.has_recent_delay.return_value = late_role == "leader"
    job.detect_router_delay(2.0)
    job.report.has_recent_delay = outbox.has_recent_delay.return_value = False

    job.report_timeout("no_progress", 4.0)

    expected_calls = [] if late_role else [(REGISTRY_ID, ReportTimeout("worker", "no_progress"))]
    assert [call.args for call in outbox.send.call_args_list] == expected_calls
