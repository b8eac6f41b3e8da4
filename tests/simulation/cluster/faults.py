"""Random faults. Each one schedules its own repair."""

from functools import partial

from nobleflow.streams.records import Accept, Acknowledge, End, Intent, Settled, decode_records
from tests.simulation.cluster.behaviors import CorruptRuns, OverlapRuns
from tests.simulation.cluster.fault_log import LEDGER, ROUTERS
from tests.support.simulation.memory_storage import MemoryDisk


class FaultInjector:
    def __init__(self, cluster):
        self._cluster = cluster
        self._random = cluster.random
        self._schedule = cluster.events.schedule
        self._faulty_nodes = []
        self.active_fault_count = 0
        self.select_lossy_router()

    def select_lossy_router(self):
        """The guarantees assume that at most one member of a segment has lost synced state and not yet recovered."""
        self._lossy_router = self._random.choice(self._cluster.routers)
        self._snapshots = [MemoryDisk() for _ in self._lossy_router.disks]

    def list_faults(self):
        return [getattr(self, name) for name in sorted(vars(FaultInjector)) if name.startswith("inject_")]

    def inject_router_crash(self):
        self._crash_router(self._random.choice(self._cluster.routers))

    def inject_disk_loss(self):
        self._crash_router(self._lossy_router, loses_disk=True)

    def inject_cluster_crash(self):
        for router in self._cluster.routers:
            self._crash_router(router, loses_disk=router is self._lossy_router and self._random.random() < 0.5)

    def inject_backup(self):
        self._snapshots = [disk.copy() for disk in self._lossy_router.disks]

    def inject_router_pause(self):
        self._pause_router(self._random.choice(self._cluster.routers))

    def inject_drain(self):
        def restart_router():
            router.kill()
            router.start()

        if router := self._take_node(self._cluster.routers):
            for process in router.processes:
                process.core.start_drain()
            self._repair_later(restart_router, router)

    def inject_partition(self):
        router_ids = [router.router_id for router in self._cluster.routers]
        side = self._random.sample(router_ids, self._random.randint(1, len(router_ids) // 2))
        outbound = [(first, second) for first in side for second in router_ids if second not in side]
        inbound = [(second, first) for first, second in outbound]
        links = self._random.choice([outbound, inbound, outbound + inbound, outbound[:1], outbound[:1] + inbound[:1]])
        self._block_links(links)

    def inject_unreliable_network(self):
        name = self._random.choice(["loss_probability", "duplicate_probability", "delay_probability"])
        self._set_temporarily(self._cluster.network, name, self._random.choice([0.02, 0.1, 0.4]), 0.0)

    def inject_link_reset(self):
        first, second = self._random.sample(self._cluster.list_processes(), 2)
        first.machine.run_event(first.handle_link_reset, second.info.process_id)
        self._repair_later(lambda: None, seconds=0.001)

    def inject_slow_disk(self):
        router = self._random.choice(self._cluster.routers)
        self._set_temporarily(router, "write_seconds", self._random.choice([0.05, 0.3, 2]), 0.002)

    def inject_full_disk(self):
        self._set_temporarily(self._select_disk(), "free_bytes", 0, 1 << 40)

    def inject_failing_disk(self):
        self._set_temporarily(self._select_disk(), "is_failing", True, False)

    def inject_hung_disk(self):
        disk = self._select_disk()
        disk.is_hung = True
        self._repair_later(disk.resume_writes)

    def inject_clock_step(self):
        """The clocks of some routers and the ledger are wrong by the same amount, and half are corrected later."""
        random, cluster = self._random, self._cluster
        error_seconds = random.choice([-1, 1]) * random.choice([random.uniform(0, 20), 7200, 30 * 86400, 400 * 86400])
        for node in random.sample([cluster.ledger, *cluster.routers], random.randint(1, 3)):
            _step_clock(node, error_seconds)
            if random.random() < 0.5:
                self._schedule(self._draw_duration(), _step_clock, node, -error_seconds)

    def inject_fault_at_record(self):
        """Cut off, pause or crash the next leader that proposes one type of record. Random times rarely hit that."""
        record_type = self._random.choice([Intent, Accept, Acknowledge, End, End, Settled])
        events = self._cluster.events
        deadline = events.now + 5

        def propose_entry(process, propose_unchanged, segment_id, payload):
            nonlocal deadline
            if events.now < deadline and any(isinstance(record, record_type) for record in decode_records(payload)):
                deadline = 0
                self._strike_router(process.router)
            propose_unchanged(segment_id, payload)

        for process in self._cluster.list_processes():
            journal = process.core.journal
            journal.propose_entry = partial(propose_entry, process, journal.propose_entry)
        self._repair_later(lambda: None, seconds=deadline - events.now, scope=None)

    def inject_ledger_outage(self):
        self._set_temporarily(self._cluster.ledger, "outage_started_at", self._cluster.events.now, None, LEDGER)

    def inject_unreliable_ledger(self):
        self._set_temporarily(self._cluster.ledger, "loss_probability", 0.4, 0.0, LEDGER)

    def inject_worker_drop(self):
        if worker := self._take_node(self._list_busy_workers()):
            worker.drop(is_silent=self._random.random() < 0.5)
            self._repair_later(worker.start, worker)

    def inject_fleet_loss(self):
        while worker := self._take_node([w for w in self._cluster.workers if w not in self._faulty_nodes]):
            worker.drop(is_silent=self._random.random() < 0.5)
            self._repair_later(worker.start, worker, seconds=self._random.uniform(5, 14))

    def inject_worker_notice(self):
        if worker := self._take_node(self._list_busy_workers()):
            worker.agent.give_notice()
            self._repair_later(worker.restart, worker)

    def inject_worker_hang(self):
        if worker := self._take_node(self._list_busy_workers()):
            worker.generator.suspend()
            self._repair_later(worker.generator.resume, worker)

    def inject_worker_pause(self):
        if worker := self._take_node(self._list_busy_workers()):
            worker.pause()
            self._repair_later(worker.wake, worker)

    def inject_worker_outage(self):
        worker, seconds = self._random.choice(self._list_busy_workers()), self._draw_duration()
        worker.outage_until = self._cluster.events.now + seconds
        self._repair_later(lambda: None, seconds=seconds, scope=worker)

    def inject_worker_reconnection(self):
        worker = self._random.choice(self._list_busy_workers())
        worker.link.cut()
        self._repair_later(lambda: None, seconds=0.001, scope=worker)

    def inject_worker_slowdown(self):
        worker = self._random.choice(self._list_busy_workers())
        self._set_temporarily(worker.generator, "slowdown_factor", 12, 1, worker)

    def inject_worker_misbehavior(self):
        worker = self._random.choice(self._list_busy_workers())
        trait = self._random.choice([CorruptRuns(0.3), OverlapRuns()])
        self._set_temporarily(worker, "behavior", [trait], [], worker)

    def _strike_router(self, router):
        """The fault outlasts a takeover. Only a partition can begin inside the router's own event."""
        seconds, kind = self._random.uniform(2, 7), self._random.choice(["partition", "partition", "pause", "crash"])
        if kind == "partition":
            links = [(router.router_id, other.router_id) for other in self._cluster.routers if other is not router]
            self._block_links(links + [link[::-1] for link in links], seconds)
        elif kind == "pause":
            self._schedule(0, self._pause_router, router, seconds)
        else:
            self._schedule(0, self._crash_router, router)

    def _block_links(self, links, seconds=None):
        blocked_links = self._cluster.network.blocked_links
        blocked_links += links
        self._repair_later(lambda: [blocked_links.remove(link) for link in links], seconds=seconds)

    def _pause_router(self, router, seconds=None):
        def resume_router():
            self._cluster.checker.resumed_at[router.router_id] = self._cluster.events.now
            router.resume()

        if self._take_node([router]):
            router.pause()
            self._repair_later(resume_router, router, seconds)

    def _crash_router(self, router, *, loses_disk=False):
        if not self._take_node([router]):
            return
        router.kill(is_power_loss=self._random.random() < 0.5)
        if loses_disk:
            self._cluster.checker.required_copy_count = 1
            is_empty = self._random.random() < 0.5
            router.disks = [MemoryDisk() if is_empty else disk.copy() for disk in self._snapshots]
            router.saved_members = []
        self._repair_later(router.start, router)

    def _select_disk(self):
        return self._random.choice(self._random.choice(self._cluster.routers).disks)

    def _list_busy_workers(self):
        return [worker for worker in self._cluster.workers if worker.agent.jobs] or self._cluster.workers

    def _take_node(self, nodes):
        """Return a random node, or None if that node already has a fault."""
        node = self._random.choice(nodes) if nodes else None
        if node is None or node in self._faulty_nodes:
            return None
        self._faulty_nodes.append(node)
        return node

    def _set_temporarily(self, target, name, value, normal_value, scope=ROUTERS):
        setattr(target, name, value)
        self._repair_later(lambda: setattr(target, name, normal_value), scope=scope)

    def _repair_later(self, repair, node=None, seconds=None, scope=ROUTERS):
        def finish_fault():
            repair()
            interval.ended_at = self._cluster.events.now
            self.active_fault_count -= 1
            if node:
                self._faulty_nodes.remove(node)

        interval = self._cluster.fault_log.start_fault(node if node in self._cluster.workers else scope)
        self.active_fault_count += 1
        self._schedule(seconds or self._draw_duration(), finish_fault)

    def _draw_duration(self):
        return min(self._random.lognormvariate(0, 1.2), 8)


def _step_clock(node, seconds):
    for clock in (node, *(process.machine for process in getattr(node, "processes", ()))):
        clock.unix_offset_seconds += seconds
