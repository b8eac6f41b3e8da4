"""Compiles the model, runs it on a workload, and computes the figures of a benchmark report."""

import subprocess
from collections import defaultdict
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from nobleflow.bench.report.figures import DIP_BASELINE_SECONDS, DIP_SEARCH_SECONDS, DIP_WINDOW_SECONDS
from nobleflow.bench.workload import WorkerFault
from tests.simulation.fleet.model.inputs import MODE_INDEXES, REVIEW_SECONDS, build_input, find_storm, read_policy


def compile_model(directory):
    executable = Path(directory) / "model"
    subprocess.run(["g++", "-std=c++20", "-O2", "-o", executable, Path(__file__).with_name("main.cpp")], check=True)
    return executable


class ModelRun:
    """One schedule, on which any number of policies can be measured."""

    def __init__(self, executable, workload, config, *, scale, pool_count):
        self._executable, self._storm = executable, find_storm(workload)
        self._parameter_names = subprocess.check_output([executable], text=True).split()
        workload = replace(workload, faults=[fault for fault in workload.faults if isinstance(fault, WorkerFault)])
        parameters, self._commands = build_input(workload, config, scale=scale, pool_count=pool_count)
        self._parameters = read_policy(config) | parameters

    def collect_samples(self, overrides):
        """`overrides` replaces parameters of fleet.h."""
        if unknown_names := sorted(overrides.keys() - self._parameter_names):
            raise ValueError(f"{unknown_names=} are not among the model's parameters: {self._parameter_names}")
        parameters = self._parameters | overrides
        command = [self._executable, *(str(parameters[name]) for name in self._parameter_names)]
        samples = defaultdict(list)
        for line in subprocess.check_output(command, input=self._commands, text=True).splitlines():
            name, *values = line.split()
            samples[name] += map(float, values)
        mode_shares = [0.0] * len(set(MODE_INDEXES.values()))
        for mode, share in self._storm.modes.items():
            mode_shares[MODE_INDEXES[mode]] += share
        for name in ("probe", "priority_probe"):
            samples[f"{name}_weight"] = mode_shares * (len(samples[name]) // len(mode_shares))
        if self._storm.start_s >= DIP_BASELINE_SECONDS:
            samples["dip"] = [_compute_dip(samples["tokens"], self._storm.start_s)]
        return samples


def _compute_dip(token_counts, start_time):
    times = np.arange(len(token_counts)) * REVIEW_SECONDS

    def compute_rates(end_times, seconds):
        return (
            np.interp(end_times, times, token_counts) - np.interp(end_times - seconds, times, token_counts)
        ) / seconds

    end_times = times[(times >= start_time + DIP_WINDOW_SECONDS) & (times < start_time + DIP_SEARCH_SECONDS)]
    return 1 - compute_rates(end_times, DIP_WINDOW_SECONDS).min() / compute_rates(start_time, DIP_BASELINE_SECONDS)


def summarize_samples(samples_by_run):
    samples = defaultdict(list)
    for run_samples in samples_by_run:
        for name, values in run_samples.items():
            samples[name] += values
    figures = {
        "mean_duration": np.mean(samples["duration"]),
        "first_token_p50": np.median(samples["first_token"]),
        "first_token_p99": np.quantile(samples["first_token"], 0.99),
        "discarded_percent": 100 * np.mean(samples["discarded"]),
        "rejected_percent": 100 * np.mean(samples["rejected"]),
    }
    if samples["dip"]:
        figures["dip_percent"] = 100 * np.mean(samples["dip"])
    for prefix in ("", "priority_"):
        for name, sample_name in (("storm", f"{prefix}probe"), ("burst", f"{prefix}burst")):
            if stalls := samples[sample_name]:
                weights = samples[f"{sample_name}_weight"] or None
                figures[f"{prefix}{name}_p99"] = np.quantile(stalls, 0.99, weights=weights, method="inverted_cdf")
    return {name: round(float(value), 3) for name, value in figures.items()}
