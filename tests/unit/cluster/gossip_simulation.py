"""Memberships that exchange messages in simulated time."""

import itertools
from collections.abc import Callable, Sequence
from random import Random

from nobleflow.cluster.interface import ProcessInfo, ProcessLoad
from nobleflow.cluster.membership import Membership
from nobleflow.cluster.messages import MembershipMessage
from nobleflow.cluster.pool_load import PoolLoad
from nobleflow.protocol.identifiers import ProcessId, build_process_id
from tests.simulation.cluster.events import START_UNIX_TIME, EventQueue

TICK_SECONDS = 0.02
RETENTION_SECONDS = 30.0


class SimulatedProcess:
    """The clock and the host of one Membership."""

    def __init__(self, cluster: "GossipCluster", info: ProcessInfo, clock_skew_seconds: float) -> None:
        self.cluster = cluster
        self.info = info
        self.clock_skew_seconds = clock_skew_seconds
        self.pools: dict[str, PoolLoad] = {}
        self.refusals: set[str] = set()
        self.linked_boots: set[ProcessInfo] = set()
        self.membership = Membership(
            info=info,
            seeds=cluster.seeds,
            saved_members=cluster.saved_members.get(info.peer_address, []),
            forgotten_addresses=cluster.forgotten_addresses.get(info.peer_address),
            retention_seconds=RETENTION_SECONDS,
            clock=self,
            random=cluster.random,
            host=self,
        )

    def monotonic(self) -> float:
        return self.cluster.now + self.clock_skew_seconds

    def time(self) -> float:
        return START_UNIX_TIME + self.monotonic()

    def send_membership_message(self, process_id: ProcessId, message: MembershipMessage) -> None:
        def deliver(receiver: SimulatedProcess) -> None:
            if receiver.info in self.linked_boots or self._open_link(receiver):
                self.linked_boots.add(receiver.info)
                receiver.membership.receive_message(self.info.process_id, message)

        if peer := self.membership.get_peer(process_id):
            self.cluster.transmit(self, peer.info.peer_address, deliver)

    def introduce_to(self, address: str) -> None:
        self.cluster.introduction_count += 1
        self.cluster.transmit(self, address, lambda receiver: self._open_link(receiver, is_introduction=True))

    def save_members(self, members: list[ProcessInfo]) -> None:
        self.cluster.saved_members[self.info.peer_address] = members

    def save_forgotten_addresses(self, addresses: dict[str, str]) -> None:
        self.cluster.forgotten_addresses[self.info.peer_address] = addresses

    def list_router_ids(self, *, is_alive: bool) -> set[str]:
        return {peer.info.router_id for peer in self.membership.list_peers() if peer.is_alive == is_alive}

    def run_tick(self) -> None:
        if self.cluster.processes.get(self.info.peer_address) is self:
            # The load carries the time of its publication, from which a reader derives its staleness.
            self.membership.publish_load(ProcessLoad(True, True, round(self.cluster.now * 1000), self.pools))
            self.membership.check_timeouts()
            self.cluster.schedule(TICK_SECONDS, self.run_tick)

    def _open_link(self, receiver: "SimulatedProcess", *, is_introduction: bool = False) -> bool:
        if refusal := receiver.membership.admit_member(
            self.membership.get_own_record(), is_introduction=is_introduction
        ):
            self.refusals.add(refusal)
        return refusal is None


class GossipCluster(EventQueue):
    def __init__(self, router_count: int, processes_per_router: int = 1, seed: int = 1) -> None:
        super().__init__()
        self.random = Random(seed)
        self.seeds = ["r0:0", "r1:0"]
        self.loss_ratio = 0.0
        self.introduction_count = 0
        self.isolated_router_ids: set[str] = set()
        self.cut_links: list[set[SimulatedProcess]] = []
        self.processes: dict[str, SimulatedProcess] = {}
        self.forgotten_addresses: dict[str, dict[str, str]] = {}
        self.saved_members: dict[str, list[ProcessInfo]] = {}
        for router_index, process_index in itertools.product(range(router_count), range(processes_per_router)):
            self.start_process(f"r{router_index}", process_index)

    def start_process(
        self,
        router_id: str,
        process_index: int = 0,
        *,
        host: str = "",
        client_url: str = "",
        clock_skew_seconds: float = 0.0,
    ) -> SimulatedProcess:
        address = f"{host or router_id}:{process_index}"
        process_id = build_process_id(router_id, process_index)
        info = ProcessInfo(process_id, router_id, self.random.getrandbits(63), "", address, client_url, "")
        process = self.processes[address] = SimulatedProcess(self, info, clock_skew_seconds)
        self.schedule(self.random.uniform(0, 0.5), process.run_tick)
        return process

    def transmit(self, sender: SimulatedProcess, address: str, deliver: Callable[[SimulatedProcess], object]) -> None:
        receiver = self.processes.get(address)
        if receiver is None or {sender, receiver} in self.cut_links or self.random.random() < self.loss_ratio:
            return
        if len({process.info.router_id in self.isolated_router_ids for process in (sender, receiver)}) == 1:
            self.schedule(0.001, lambda: deliver(receiver))

    def is_converged(self) -> bool:
        """Return whether every process sees exactly the running boots as alive."""
        running = {process.info for process in self.processes.values()}
        return all(
            {peer.info for peer in process.membership.list_peers() if peer.is_alive} == running - {process.info}
            for process in self.processes.values()
        )

    def list_staleness_seconds(self, observers: Sequence[SimulatedProcess] = ()) -> list[float]:
        return [
            self.now - peer.load.stream_count / 1000
            for process in observers or self.processes.values()
            for peer in process.membership.list_peers()
        ]
