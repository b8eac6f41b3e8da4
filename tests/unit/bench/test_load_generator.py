from random import Random

import pytest

from nobleflow.bench.load.generator import MergingGenerator
from nobleflow.protocol.worker import Stop
from tests.unit.worker import support


def run_random_jobs(seed, hold_seconds):
    """Return the times and runs of the frames with tokens, the generator's records, and the number of timers."""
    random, worker = Random(seed), support.FakeWorker()
    worker.generator.hold_tokens = worker.agent._reporter.hold_tokens
    step_count = 0
    complete_step = worker.generator._complete_step

    def count_step():
        nonlocal step_count
        step_count += 1
        complete_step()

    worker.generator._complete_step = count_step
    connection = worker.connect(hold_seconds=hold_seconds)
    for index in range(60):
        worker.time.advance(random.uniform(0, 2))
        if worker.agent.jobs and random.random() < 0.4:
            connection.deliver(Stop(random.choice(list(worker.agent.jobs))))
        else:
            connection.start_job(f"job-{index}", max_tokens=random.randint(1, 150))
    worker.agent.close()
    reports = [(time, report) for time, report in connection.list_timed_reports() if report.runs]
    numbers = [number for time, report in reports for number in (time, report.step_seconds, report.step_count)]
    for record in worker.records.values():
        numbers += [record.decode_seconds, *record.emit_times]
    return [report.runs for _, report in reports], numbers, step_count


@pytest.mark.parametrize("hold_seconds", [0.0, 0.021, 0.061, 0.2])
@pytest.mark.parametrize("seed", range(3))
def test_merged_steps_send_the_same_frames_at_the_same_times(monkeypatch, seed, hold_seconds):
    expected_runs, expected_numbers, unmerged_step_count = run_random_jobs(seed, hold_seconds)
    monkeypatch.setattr(support, "SimulatedGenerator", MergingGenerator)
    runs, numbers, step_count = run_random_jobs(seed, hold_seconds)
    assert runs == expected_runs
    assert numbers == pytest.approx(expected_numbers, abs=1e-6)
    assert (step_count < unmerged_step_count) == (hold_seconds > 0.05)
