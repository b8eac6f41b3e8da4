"""Whatever any set of workers does, a stream advances within a bounded time if one correct worker has a free slot."""

from math import inf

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
        self._checked_clients = set()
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
        router_fault_ends = [interval.ended_at for interval in cluster.fault_log.intervals if interval.scope == ROUTERS]
        calm_since = max(router_fault_ends, default=-inf) + RECOVERY_SECONDS
        max_stall_seconds = MAX_STALL_SECONDS * (len(faulty_workers) + 1)
        for client in cluster.clients:
            response = client.response
            if not response.is_event_stream or response.paused_at < inf or client in self._checked_clients:
                continue
            if client.end:
                self._checked_clients.add(client)
                # Only a response that waited for the end tells when it came.
                if client.end.reason == "no_replacement" and client.ended_at > response.started_at + 1:
                    self._check_interruption(client, calm_since)
            elif response.is_open:
                advanced_at = max(response.started_at, *client.token_times[-1:], calm_since)
                if now - advanced_at > max_stall_seconds:
                    workers = self._list_free_workers(now - max_stall_seconds)
                    worker_ids = [worker.worker_id for worker in workers if not _has_held_epoch(worker, client)]
                    assert not worker_ids, f"{client.receipt} is stalled since {advanced_at}; free: {worker_ids}"

    def _check_interruption(self, client, calm_since):
        ended_at = client.ended_at
        if max(calm_since, client.response.started_at) < ended_at - DISCOVERY_SECONDS:
            workers = self._list_free_workers(ended_at - DISCOVERY_SECONDS)
            self._cluster.checker.free_worker_ids[client.receipt] = [worker.worker_id for worker in workers]

    def _list_free_workers(self, since):
        return [worker for worker, free_since in self._free_since.items() if free_since < since]


def _has_held_epoch(worker, client):
    return any(job.receipt == client.receipt and job.epoch for job in worker.removed_jobs)
