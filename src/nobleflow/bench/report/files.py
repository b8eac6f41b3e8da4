"""The files of a report: REPORT.json, its timeline REPORT.png, and REPORT.npz with every stream's stall."""

import zipfile
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from nobleflow.bench.report.figures import Percentiles, Report, compute_percentiles, encode_json
from nobleflow.bench.report.measurements import Measurements
from nobleflow.bench.report.plot import write_timeline
from nobleflow.network.errors import ConfigError

HISTORY_REPORT_NAME = "report.json"


def write_report_files(report: Report, measurements: Measurements, path: Path) -> None:
    path.write_bytes(encode_json(report))
    samples = measurements.samples
    arrays: dict[str, Any] = {
        f"{key}.{name}": np.array([stall.seconds for stall in stalls[name]], np.float32)
        for key, stalls in (("stall_seconds", samples.stalls), ("priority_stall_seconds", samples.priority_stalls))
        for name in getattr(report, key)
    }
    np.savez_compressed(path.with_suffix(".npz"), **arrays)
    write_timeline(measurements, path.with_suffix(".png"))


def pool_stalls(paths: Sequence[Path], report_key: str = "stall_seconds") -> dict[str, Percentiles]:
    """Return `report_key` over all streams of several runs. A path is a report or a history directory."""
    stalls = defaultdict(list)
    for path in paths:
        samples_path = (path / HISTORY_REPORT_NAME if path.is_dir() else path).with_suffix(".npz")
        try:
            with np.load(samples_path) as arrays:
                for key, array in arrays.items():
                    if key.startswith(f"{report_key}."):
                        stalls[key.removeprefix(f"{report_key}.")].append(array)
        except (OSError, ValueError, EOFError, zipfile.BadZipFile) as error:
            raise ConfigError(f"{samples_path} does not hold the stall samples of a run: {error}") from error
    return {name: compute_percentiles(np.concatenate(arrays)) for name, arrays in stalls.items()}
