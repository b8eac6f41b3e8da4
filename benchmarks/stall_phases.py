"""Splits the longest stalls of a benchmark's history into phases, for each fault of a router.

    nobleflow bench workloads/router-stalls.toml --routers 5 --history history
    python -m benchmarks.stall_phases history

It covers the streams whose client changed its connection during the stall. See journal/failover-phases.md.
"""

import argparse
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import mean

from nobleflow.bench import history

PHASE_NAMES = ("before fault", "client", "other routers", "worker", "router")
"""They end at the fault, at the client's first new request, at the one that succeeded, at the worker's last
reconnection, and at the next token. A client's phases include its round trips for TCP and TLS."""


def split_stall(request, jobs, sessions, fault):
    """Return the duration of each phase, or None if no new connection ended the stall during `fault`."""
    started_at, ended_at = request.stall_ended_at - request.stall_seconds, request.stall_ended_at
    responses = [response for response in request.responses if started_at < response.sent_at < ended_at]
    winner = next((response for response in responses if response.spans), None)
    if winner is None or ended_at < fault.started_at or started_at > fault.ended_at:
        return None
    session_times = [session.opened_at for job in jobs for session in sessions[job.worker_id]]
    worker_time = max((time for time in session_times if time < ended_at), default=started_at)
    times = [started_at]
    for time in (fault.started_at, responses[0].sent_at, winner.sent_at, worker_time, ended_at):
        times.append(max(times[-1], time))
    return [later - earlier for earlier, later in pairwise(times)]


def print_phases(name, stalls):
    print(f"\n{name}: {len(stalls)} streams\n{'mean s':<14}{'stall':>7}", *(f"{name:>14}" for name in PHASE_NAMES))
    stalls.sort(key=sum, reverse=True)
    for percent in (100, 10, 2):
        means = [mean(column) for column in zip(*stalls[: max(len(stalls) * percent // 100, 1)], strict=True)]
        print(f"{f'slowest {percent}%':<14}{sum(means):7.2f}", *(f"{seconds:14.2f}" for seconds in means))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    records = list(history.read_global_records(directory))
    faults = [item for item in records if isinstance(item, history.FaultRecord) and item.kind.startswith("router_")]
    sessions = {item.worker_id: item.sessions for item in records if isinstance(item, history.WorkerRecord)}
    stalls = defaultdict(list)
    for partition_index in range(history.PARTITION_COUNT):
        requests, jobs = [], defaultdict(list)
        for record in history.read_stream_records(directory, partition_index):
            if isinstance(record, history.RequestRecord) and record.behaviour != "slow":
                requests.append(record)
            elif isinstance(record, history.JobRecord) and record.assigns:
                jobs[record.receipt].append(record)
        for request in requests:
            for fault in faults:
                if phases := split_stall(request, jobs[request.get_receipt()], sessions, fault):
                    stalls[fault.name].append(phases)
    for name, fault_stalls in stalls.items():
        print_phases(name, fault_stalls)


if __name__ == "__main__":
    main()
