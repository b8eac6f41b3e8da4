"""Open bugs of prompts that wait for a permit. journal/bugs/ has the causes."""

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.test_harmful_prompts import LONG_PROMPT_LENGTH, replace_long_preparations


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="words-5: silent workers' used slots suspend the timeout")
def test_words_5_waiting_prompts_end_within_15_seconds_after_all_workers_pause():
    with check_setup():
        cluster = SimulatedCluster().start()
        for index in range(6):
            cluster.add_worker(router=cluster.routers[index % 3], prefill_tokens_per_second=200_000)
        cluster.advance_time(2)
        prepared_workers = replace_long_preparations(
            cluster, lambda worker, job, prepare: worker.machine.call_later(0.1, prepare, job)
        )
        fields = {"prompt_length": LONG_PROMPT_LENGTH, "answer_length": 1200, "max_tokens": 1200}
        clients = [cluster.open_stream(router=cluster.routers[0], **fields) for _ in range(16)]
        cluster.advance_time(0.7)
        accepted_clients = [client for client in clients if client.receipt]
        assert 0 < len(prepared_workers) < len(accepted_clients)

        pause_time = cluster.events.now
        for worker in cluster.workers:
            worker.pause()
        cluster.run_until(lambda: all(client.is_finished for client in accepted_clients), timeout_seconds=60)
        assert {client.end[0] for client in accepted_clients} == {"no_replacement"}

    assert cluster.events.now - pause_time <= 15
