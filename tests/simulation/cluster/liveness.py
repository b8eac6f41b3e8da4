"""Whatever any set of workers does, a stream advances within a bounded time if one correct worker has a free slot."""

from math import inf

from nobleflow.protocol.timeouts import REPLACEMENT_TIMEOUT_SECONDS
from nobleflow.streams.leader.phases import Phase
from tests.simulation.cluster.fault_log import ROUTERS
from tests.simulation.cluster.timing_checks import RECOVERY_SECONDS

CHECK_INTERVAL_SECONDS = 0.25
MAX_STALL_SECONDS = 15.0
"""For each faulty worker that a stream may try, and once more for the correct one."""
DISCOVERY_SECONDS = 6.0
"""The time in which a search must find a free slot in any pool, and get its worker's acceptance."""


class LivenessMonitor:
    """A correct worker is one that has had no fault in this run."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._free_since = {}
        self._idle_since = {}
        self._partitioned_at = -inf
        self._check_streams()

    def _check_streams(self):
        cluster, now = self._cluster, self._cluster.events.now
        cluster.events.schedule(CHECK_INTERVAL_SECONDS, self._check_streams)
        faulty_workers = {interval.scope for interval in cluster.fault_log.intervals} & set(cluster.workers)
        self._free_since = {
            worker: self._free_since.get(worker, now)
            for worker in cluster.workers
            if worker not in faulty_workers and worker.agent.used_slot_count < worker.profile.slot_count
        }
        self._idle_since = {
            worker: self._idle_since.get(worker, now) for worker in self._free_since if not worker.agent.used_slot_count
        }
        if len(set(map(frozenset, cluster.network.blocked_links))) > 1:
            self._partitioned_at = now
        self._record_expiring_searches(now)
        router_fault_ends = [interval.ended_at for interval in cluster.fault_log.intervals if interval.scope == ROUTERS]
        calm_since = max(router_fault_ends, default=-inf) + RECOVERY_SECONDS
        max_stall_seconds = MAX_STALL_SECONDS * (len(faulty_workers) + 1)
        for client in cluster.clients:
            response = client.response
            if response.is_event_stream and response.paused_at == inf and response.is_open and not client.end:
                advanced_at = max(response.started_at, *client.token_times[-1:], calm_since)
                if now - advanced_at > max_stall_seconds:
                    workers = self._list_free_workers(now - max_stall_seconds)
                    worker_ids = [worker.worker_id for worker in workers if not _has_held_epoch(worker, client)]
                    assert not worker_ids, f"{client.receipt} is stalled since {advanced_at}; free: {worker_ids}"

    def _record_expiring_searches(self, now):
        """No fault excuses an interruption, but a worker that writes for one side of a partition stays there."""
        since = now - DISCOVERY_SECONDS
        times = self._idle_since if self._partitioned_at > since else self._free_since
        worker_ids = [worker.worker_id for worker, start_time in times.items() if start_time < since]
        for process in self._cluster.list_processes():
            if process.machine.is_running and not process.machine.is_paused:
                for receipt, leader in process.core._streams.items():
                    is_expiring = leader._handoff._search_seconds > REPLACEMENT_TIMEOUT_SECONDS - CHECK_INTERVAL_SECONDS
                    if is_expiring and leader._phase < Phase.ENDING:
                        self._cluster.checker.free_worker_ids[receipt] = worker_ids

    def _list_free_workers(self, since):
        return [worker for worker, free_since in self._free_since.items() if free_since < since]


def _has_held_epoch(worker, client):
    return any(job.receipt == client.receipt and job.epoch for job in worker.removed_jobs)
