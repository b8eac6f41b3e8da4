"""Faults that last and add up. A stream must advance while its segment has a quorum, and be `unavailable` otherwise."""

from functools import partial
from math import inf

from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.router.admin.segment_copies import find_segment_faults, list_copy_states
from nobleflow.router.core.config import CoreConfig
from nobleflow.streams.segments import redundancy
from tests.simulation.cluster.fault_log import ROUTERS
from tests.simulation.cluster.workloads import build_cluster
from tests.support.simulation.memory_storage import MemoryDisk

DETECTION_SECONDS = 7
"""A hung disk and then a stalled leader have been noticed by then."""
PROGRESS_TIMEOUT_SECONDS = 12
"""For a new reader. The stream's worker may first have to dial several routers that are silent."""
DRAIN_TIMEOUT_SECONDS = 30
ANSWER_LENGTH = 3000


def run_lasting_faults(random):
    config = CoreConfig(segment_duration_seconds=4)
    cluster = build_cluster(random, shapes=[(3, 1), (3, 1), (4, 1), (5, 1), (3, 2)], config=config)
    for _ in range(4):
        cluster.add_worker(slot_count=4, decode_tokens_per_second=10)
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(answer_length=ANSWER_LENGTH, max_tokens=ANSWER_LENGTH) for _ in range(2)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    interval, faults = cluster.fault_log.start_fault(ROUTERS), LastingFaults(cluster)
    for _ in range(random.randint(2, 4)):
        for _ in range(random.randint(1, 3)):
            cluster.advance_time(random.choice([0, random.uniform(0, 3), random.uniform(0, 10)]))
            faults.change_one_router()
        faults.advance_past_detection()
        for client in clients:
            _check_stream(cluster, faults, client)
    while faults.repairs:
        faults.repair_router(next(iter(faults.repairs)))
    cluster.run_until(cluster.is_ready)
    interval.ended_at = cluster.events.now
    for client in clients:
        cluster.run_until(lambda client=client: client.is_finished or client.cancel(), step_seconds=1)
    return cluster


class LastingFaults:
    def __init__(self, cluster):
        self._cluster = cluster
        self._random = cluster.random
        self._lossy_router = self._random.choice(cluster.routers)
        self._start_times = {}
        self._end_times = {}
        self._changed_at = 0.0
        self._strikes_at_proposal = False
        self.repairs = {}
        """By faulty router."""
        self.unreachable_routers = set()
        self.longest_fault_seconds = 0.0

    def change_one_router(self):
        router = self._random.choice(self._cluster.routers)
        self._strikes_at_proposal = self._random.random() < 0.5
        for process in self._cluster.list_processes():
            process.core.journal.propose_configuration = partial(self._propose_configuration, process)
        if router in self.repairs:
            self.repair_router(router)
        else:
            faults = [self._fail_disks, self._hang_disks, self._kill, self._pause, self._isolate, self._stop]
            self._random.choice([*faults, self._restart])(router)

    def advance_past_detection(self):
        self._cluster.run_until(lambda: self._cluster.events.now > self._changed_at + DETECTION_SECONDS)
        self._strikes_at_proposal = False

    def repair_router(self, router):
        self.longest_fault_seconds = self.get_longest_fault_seconds()
        self._end_times[router] = self._changed_at = self._cluster.events.now
        self.unreachable_routers.discard(router)
        self.repairs.pop(router)()

    def get_longest_fault_seconds(self):
        now = self._cluster.events.now
        return max(self.longest_fault_seconds, now - min(map(self._start_times.get, self.repairs), default=now))

    def _start_fault(self, router, repair, *, is_reachable=False):
        self.repairs[router] = repair
        now = self._changed_at = self._cluster.events.now
        # Peers cannot tell two faults apart that follow each other closely.
        if now > self._end_times.get(router, -inf) + DETECTION_SECONDS:
            self._start_times[router] = now
        if not is_reachable:
            self.unreachable_routers.add(router)

    def _fail_disks(self, router):
        for disk in router.disks:
            disk.is_failing = True
        self._start_fault(router, partial(_repair_disks, router), is_reachable=True)

    def _hang_disks(self, router):
        for disk in router.disks:
            disk.is_hung = True
        self._start_fault(router, partial(_repair_disks, router), is_reachable=True)

    def _kill(self, router):
        router.kill(is_power_loss=self._random.random() < 0.5)
        if router is self._lossy_router and self._random.random() < 0.5:
            self._cluster.checker.required_copy_count = 1
            router.disks = [MemoryDisk() for _ in router.disks]
        self._start_fault(router, router.start)

    def _restart(self, router):
        self._kill(router)
        self.repair_router(router)

    def _pause(self, router):
        def resume_router():
            self._cluster.checker.resumed_at[router.router_id] = self._cluster.events.now
            router.resume()

        router.pause()
        self._start_fault(router, resume_router)

    def _isolate(self, router):
        blocked_links = self._cluster.network.blocked_links
        link_count = len(blocked_links)
        self._cluster.isolate_router(router)
        links = blocked_links[link_count:]
        self._start_fault(router, lambda: [blocked_links.remove(link) for link in links])

    def _stop(self, router):
        cluster, cores = self._cluster, [process.core for process in router.processes]
        self._strikes_at_proposal = False
        for core in cores:
            core.start_drain()
        deadline = cluster.events.now + DRAIN_TIMEOUT_SECONDS
        while cluster.events.now < deadline and not all(core.is_drained() for core in cores):
            cluster.advance_time(0.1)
        for core in cores:
            core.journal.resign()
        cluster.advance_time(0.1)
        self._kill(router)

    def _propose_configuration(self, process, segment_id, retained_id, added):
        """Random times would rarely fall between a proposal and its commit."""
        journal = process.core.journal
        type(journal).propose_configuration(journal, segment_id, retained_id, added)
        if self._strikes_at_proposal:
            self._strikes_at_proposal, self._changed_at = False, self._cluster.events.now
            router = self._random.choice([process, self._cluster.network.processes[retained_id]]).router
            self._cluster.events.schedule(self._random.expovariate(100), self._replace_faults_by_kill, router)

    def _replace_faults_by_kill(self, router):
        for faulty_router in list(self.repairs):
            self.repair_router(faulty_router)
        self._kill(router)


def _repair_disks(router):
    for disk in router.disks:
        disk.is_failing = False
        disk.resume_writes()


def _check_stream(cluster, faults, client):
    routers = [router for router in cluster.routers if router not in faults.unreachable_routers]
    if not routers or client.is_finished:
        return
    processes = [process for router in routers for process in router.processes]
    segment_id = parse_receipt(client.receipt).segment_id
    has_quorum = _has_quorum(faults, processes, segment_id)
    # A new reader needs a confirmed leader, so only one that is already attached can show that a leader is stalled.
    if client.response.is_event_stream and client.token_times[-1] < cluster.events.now - 1:
        _wait_for_progress(
            cluster, client, cluster.events.now + PROGRESS_TIMEOUT_SECONDS, client.response, has_quorum=has_quorum
        )
        if client.is_finished:
            return
        has_quorum = _has_quorum(faults, processes, segment_id)
    client.disconnect()
    client.connect(cluster.random.choice(routers))
    response, deadline = client.response, cluster.events.now + PROGRESS_TIMEOUT_SECONDS
    cluster.advance_time(1)
    _wait_for_progress(cluster, client, deadline, response, has_quorum=has_quorum)
    if response.error:
        assert response.error.code == "unavailable" and not has_quorum, f"{client.receipt}: {response.error}"
        states = {process.info.process_id: list_copy_states(process.core.journal, ()) for process in processes}
        is_held = any(segment_id in copies for copies in states.values())
        assert not is_held or segment_id in find_segment_faults(states).unavailable_ids, f"{client.receipt}: {states}"


def _wait_for_progress(cluster, client, deadline, response, *, has_quorum):
    token_count = len(client.token_ids)
    while response.is_open and len(client.token_ids) == token_count:
        assert cluster.events.now < deadline, f"{client.receipt} gets only keepalives; {has_quorum=}"
        cluster.advance_time(0.25)


def _has_quorum(faults, processes, segment_id):
    """The condition of `must_advance` in tests/model/progress.h, without its case of a resignation."""
    journals = {process.info.process_id: process.core.journal for process in processes}
    known = [item for journal in journals.values() if (item := journal.get_configuration(segment_id))]
    if not known:
        return False
    latest = max(known, key=lambda configuration: configuration.generation)
    is_vacancy_due = faults.get_longest_fault_seconds() + DETECTION_SECONDS > redundancy.VACATE_AFTER_SECONDS
    assert is_vacancy_due or not latest.has_vacancy(), f"{latest} has removed a voter after a short fault"
    replicas = {key: replica for key, journal in journals.items() if (replica := journal._replicas.get(segment_id))}
    writer_ids = {process.info.process_id for process in processes if process.router.disks[process.index].can_write()}

    def is_recovered(process_id, configuration):
        replica = replicas.get(process_id)
        if replica and replica.log.configuration == configuration:
            return not replica.is_recovering()
        return configuration.get_named_boot_id(process_id, ()) == journals[process_id]._context.member.boot_id

    def count_voters(configuration):
        are_all_running = set(configuration.member_ids) <= journals.keys()
        voter_ids = writer_ids.intersection(configuration.member_ids)
        return sum(are_all_running or is_recovered(voter_id, configuration) for voter_id in voter_ids)

    proposals = [pending[1] for replica in replicas.values() if (pending := replica.log.get_pending_configuration())]
    return all(count_voters(item) >= 2 for item in [latest, *proposals] if item.generation >= latest.generation)
