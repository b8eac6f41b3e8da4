"""Workloads for the comparison of policies. A percentile needs many more losses than a small fleet's storm has."""

from pathlib import Path

from msgspec.structs import replace

from nobleflow.bench.workload import read_workload

WORKLOAD_DIRECTORY = Path(__file__).parents[3] / "workloads"
WARMUP_SECONDS = 45
DURATION_SECONDS = 145
RETURN_SECONDS = 3.0


def build_dense_workload(name, build_faults):
    """Keep the requests, the fleet and the rate of outages of the workload `name`, and replace its losses."""
    workload = read_workload(WORKLOAD_DIRECTORY / f"{name}.toml")
    faults = {fault.name: fault for fault in workload.faults}
    wifi = faults["wifi"]
    wifi = replace(wifi, spread_s=DURATION_SECONDS, count=round(wifi.count * DURATION_SECONDS / wifi.spread_s))
    dense_faults = [wifi, *build_faults(faults["storm"], workload.fleet.count)]
    return replace(workload, warmup_s=WARMUP_SECONDS, duration_s=DURATION_SECONDS, faults=dense_faults)


def build_storm(storm, worker_count):
    """Eight times the rate of `game-release`. The workers return, so that 2.7% are missing, as in its middle."""
    spread_seconds = DURATION_SECONDS - WARMUP_SECONDS
    count = round(worker_count * spread_seconds / 300)
    return [replace(storm, start_s=WARMUP_SECONDS, spread_s=spread_seconds, count=count, duration_s=8.0)]


def build_bursts(storm, worker_count):
    """5% of the workers within a second, every 12 s."""
    burst = replace(storm, spread_s=1, count=worker_count // 20, duration_s=RETURN_SECONDS)
    return [replace(burst, name=f"burst-{time}", start_s=time) for time in range(WARMUP_SECONDS, DURATION_SECONDS, 12)]


def build_scenario(name):
    """Return the workload and the settings. `name` is a file of workloads/, alone or after `storm:` or `bursts:`."""
    kind, _, workload_name = name.rpartition(":")
    if kind == "storm":
        return build_dense_workload(workload_name, build_storm), {}
    if kind == "bursts":  # A burst on a calm day meets no standby.
        return build_dense_workload(workload_name, build_bursts), {"warm_standbys": "never"}
    return read_workload(WORKLOAD_DIRECTORY / f"{workload_name}.toml"), {}
