import pytest

from nobleflow.router.runtime.utilization import CpuClocks, compute_utilization

START = CpuClocks(100, 50, 60, 10, 5)


@pytest.mark.parametrize(
    ("elapsed", "stream_ratio", "busy_ratio", "has_flood"),
    [
        pytest.param(CpuClocks(1, 0.6, 0.6, 0.1, 0.1), 0.6, 0.6, False, id="own core"),
        pytest.param(CpuClocks(1, 0.5, 1, 0.1, 0.1), 1, 1, False, id="saturated on half of a core"),
        pytest.param(CpuClocks(1, 0.1, 0.6, 0, 0), 0.2, 0.6, False, id="lightly loaded on a busy machine"),
        pytest.param(CpuClocks(1, 1, 1, 0.4, 0.4), 1, 1, False, id="users behind a load balancer"),
        pytest.param(CpuClocks(1, 1, 1, 0.7, 0.1), 0.4, 0.4, True, id="flood"),
    ],
)
def test_utilization_counts_streams_and_users_against_the_available_cpu(elapsed, stream_ratio, busy_ratio, has_flood):
    utilization = compute_utilization(START, CpuClocks(*map(sum, zip(START, elapsed, strict=True))))

    assert utilization == pytest.approx((elapsed.cpu_seconds, stream_ratio, busy_ratio, has_flood))
