import re
from pathlib import Path

import pytest

from nobleflow.router.admin.cluster_status import estimate_quantile
from nobleflow.router.admin.metrics import METRIC_DEFINITIONS
from nobleflow.streams.metrics import Histogram

REPOSITORY = Path(__file__).parents[3]


def test_quantiles_interpolate_within_buckets_and_stop_at_the_last_bound() -> None:
    histogram = Histogram()
    assert estimate_quantile(histogram.bucket_counts, 0.5) is None
    for seconds in [0.01] * 25 + [0.15] * 50 + [1000] * 25:
        histogram.record_value(seconds)
    assert [estimate_quantile(histogram.bucket_counts, quantile) for quantile in (0.25, 0.5, 0.99)] == [0.05, 0.15, 20]


@pytest.mark.parametrize(
    "path", ["deploy/alerts.yml", "deploy/grafana-dashboard.json", "docs/runbook.md", "docs/deployment.md"]
)
def test_only_exported_metrics_are_named(path: str) -> None:
    exported_names = {"process_up", *(definition.name for definition in METRIC_DEFINITIONS)}
    names = {name.removesuffix("_bucket") for name in re.findall(r"nobleflow_(\w+)", (REPOSITORY / path).read_text())}
    assert names and names <= exported_names
