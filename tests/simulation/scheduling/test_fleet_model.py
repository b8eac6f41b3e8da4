"""The model with which the policy is tuned agrees with the production routers, agents and generators."""

import numpy as np
import pytest
from msgspec.structs import replace

from nobleflow.router.core.config import CoreConfig
from tests.simulation.fleet.model.run import ModelRun, compile_model
from tests.simulation.fleet.run import FleetRun
from tests.simulation.fleet.scenarios import build_scenario

SCALE = 0.005
POOL_COUNT = 3
RELATIVE_TOLERANCES = {"duration": 0.08, "first_token": 0.08, "storm": 0.18, "discarded": 0.55}
"""Of the means. On eight seeds of this small fleet, the largest differences were 4, 2, 7 and 32%."""


def test_model_predicts_a_storm_on_the_production_code(tmp_path):
    workload, _ = build_scenario("game-release")
    storm = next(fault for fault in workload.faults if fault.name == "storm")
    storm = replace(storm, start_s=15, spread_s=30, count=12_000, duration_s=2.5)
    requests = replace(workload.requests, answer_tokens=replace(workload.requests.answer_tokens, max=600))
    workload = replace(workload, warmup_s=15, duration_s=45, faults=[storm], requests=requests)
    config = CoreConfig(warm_standbys="always")

    model = ModelRun(compile_model(tmp_path), workload, config, scale=SCALE, pool_count=POOL_COUNT)
    model_samples = model.collect_samples({})
    samples, counts = FleetRun(workload, config, scale=SCALE, router_count=POOL_COUNT).run_workload()

    samples["discarded"] = [counts["discarded_seconds"] / (counts["worker_seconds"] - counts["discarded_seconds"])]
    assert len(samples["storm"]) > 50
    for name, tolerance in RELATIVE_TOLERANCES.items():
        assert np.mean(samples[name]) == pytest.approx(np.mean(model_samples[name]), rel=tolerance), name
