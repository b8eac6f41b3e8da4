"""Routers with a finite CPU and network, so that work can queue and packets can be lost. See journal/overload.md."""

from collections import Counter, deque
from math import inf

from nobleflow.dataplane.message_queue import MESSAGE_HEADER
from nobleflow.network.link import UNACKNOWLEDGED_TIMEOUT_SECONDS
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.events import Machine
from tests.simulation.cluster.routers import RouterProcess

STREAM_WEIGHT = 8
"""A simulated stream costs as much as this many real ones."""
FRAME_SECONDS = 100e-6
MESSAGE_SECONDS = 25e-6
CONNECTION_SECONDS = 1.5e-3
HANDSHAKE_CPU_SHARE = 0.5
MAX_HANDSHAKE_WAIT_SECONDS = 0.2
"""Both stand for the product's queue of workers' handshakes, which serves the newest first."""
SOCKET_CALL_SECONDS = 12e-6
PACKETS_PER_SECOND = 4000
"""Per process."""
PACKET_BYTES = 1400
CONNECTION_PACKET_COUNT = 12
MAX_QUEUE_SECONDS = 0.05
RETRANSMISSION_SECONDS = 0.2
UTILIZATION_INTERVAL_SECONDS = 0.25


class BusyMachine(Machine):
    """Events wait, in order, for the CPU time that earlier ones were charged."""

    def __init__(self, events, **clock_settings):
        super().__init__(events, **clock_settings)
        self.cpu_seconds = 0.0
        self.slowdown = 0.0
        self._busy_until = 0.0
        self._ready_timers = deque()
        self.ready_since = 0.0
        """When the present event began to wait."""

    def charge_cpu(self, seconds):
        self.cpu_seconds += self.slowdown * seconds
        self._busy_until = max(self._busy_until, self.events.now) + self.slowdown * seconds

    def _run_timer(self, timer):
        if timer.callback and self.is_running:
            self._ready_timers.append((self.events.now, timer))
            if len(self._ready_timers) == 1:
                self._run_ready_timers()

    def _run_ready_timers(self):
        while self._ready_timers and self._busy_until <= self.events.now + 1e-9:
            self.ready_since, timer = self._ready_timers[0]
            super()._run_timer(timer)
            self._ready_timers.popleft()
        if self._ready_timers:
            self.events.schedule(self._busy_until - self.events.now, self._run_ready_timers)


class NetworkInterface:
    """One queue for both directions of all processes of a router."""

    def __init__(self, events):
        self.packets_per_second = inf
        self.packet_count = 0
        self._events = events
        self._busy_until = 0.0

    def queue_packets(self, count):
        """Return their delay, or None if they are dropped."""
        now = self._events.now
        if self._busy_until - now > MAX_QUEUE_SECONDS:
            return None
        self.packet_count += count
        self._busy_until = max(self._busy_until, now) + count / self.packets_per_second
        return self._busy_until - now


class TcpLink:
    """A lost frame holds up the later ones until its retransmission, whose delay doubles."""

    def __init__(self, sender, receiver):
        self._sender = sender
        self._receiver = receiver
        self._cluster = sender.cluster
        self._unsent_payloads = []
        self._arrival_time = 0.0

    def send_frame(self, payload):
        self._unsent_payloads.append(payload)
        if len(self._unsent_payloads) == 1:
            self._transmit(0.0)

    def _transmit(self, waited_seconds):
        cluster, events = self._cluster, self._cluster.events
        packet_count, arrival_time = 2 + sum(map(len, self._unsent_payloads)) // PACKET_BYTES, events.now
        for process in (self._sender, self._receiver):
            if (delay_seconds := cluster.interfaces[process.router].queue_packets(packet_count)) is None:
                self._handle_loss(waited_seconds)
                return
            arrival_time += delay_seconds
        self._arrival_time = max(self._arrival_time + 1e-7, arrival_time)
        for payload in self._unsent_payloads:
            arguments = self._sender, self._receiver.info.process_id, payload
            events.schedule(self._arrival_time - events.now, RouterProcess.send_frame, *arguments)
        self._unsent_payloads.clear()

    def _handle_loss(self, waited_seconds):
        self._cluster.counts["losses"] += 1
        if waited_seconds < UNACKNOWLEDGED_TIMEOUT_SECONDS:
            delay_seconds = waited_seconds + RETRANSMISSION_SECONDS * self._cluster.random.uniform(1, 1.2)
            self._cluster.events.schedule(delay_seconds, self._transmit, waited_seconds + delay_seconds)
            return
        self._cluster.counts["link_resets"] += 1
        self._unsent_payloads.clear()
        self._sender.machine.run_event(self._sender.handle_link_reset, self._receiver.info.process_id)


class LimitedProcess(RouterProcess):
    machine_class = BusyMachine

    def __init__(self, router, index):
        super().__init__(router, index)
        self._links = {}
        self._read_times = {}
        self._next_handshake_time = 0.0
        call_before(self.client_table, "create_protocol", lambda *_: self._charge_connection("client_connections"))
        call_before(self.core, "attach_worker", lambda *_: self._charge_connection("worker_connections"))
        call_before(
            self.client_table,
            "add_messages",
            lambda headers, _: self._charge_socket_calls(len(headers) // MESSAGE_HEADER.size),
        )
        call_before(self.core, "receive_messages", self._charge_messages)
        self._report_utilization(self.cluster.events.now, 0.0)

    def receive_worker_input(self, link):
        now = self.cluster.events.now
        # One read takes all frames that have waited in a socket.
        if self._read_times.get(link, 0.0) < self.machine.ready_since:
            self._read_times[link] = now
            self._charge_socket_calls(1)
        super().receive_worker_input(link)

    def admit_handshake(self, accept_worker):
        now = self.cluster.events.now
        if (start_time := max(self._next_handshake_time, now)) < self.machine.ready_since + MAX_HANDSHAKE_WAIT_SECONDS:
            seconds = self.machine.slowdown * STREAM_WEIGHT * CONNECTION_SECONDS
            self._next_handshake_time = start_time + seconds / HANDSHAKE_CPU_SHARE
            accept_worker()

    def send_frame(self, process_id, payload):
        self.machine.charge_cpu(FRAME_SECONDS)
        if process_id not in self._links and process_id in self.cluster.network.processes:
            self._links[process_id] = TcpLink(self, self.cluster.network.processes[process_id])
        if link := self._links.get(process_id):
            link.send_frame(payload)

    def receive_frame(self, sender_id, payload):
        self.machine.charge_cpu(FRAME_SECONDS)
        super().receive_frame(sender_id, payload)

    def _charge_messages(self, sender_id, messages):
        stream_message_count = sum(hasattr(message, "receipt") or hasattr(message, "reader_id") for message in messages)
        self.cluster.counts["stream_messages"] += stream_message_count
        self.machine.charge_cpu((len(messages) + (STREAM_WEIGHT - 1) * stream_message_count) * MESSAGE_SECONDS)

    def _charge_connection(self, counter_name):
        self.cluster.counts[counter_name] += 1
        self.cluster.interfaces[self.router].queue_packets(STREAM_WEIGHT * CONNECTION_PACKET_COUNT)
        self.machine.charge_cpu(STREAM_WEIGHT * CONNECTION_SECONDS)

    def _charge_socket_calls(self, count):
        self.machine.charge_cpu(count * STREAM_WEIGHT * SOCKET_CALL_SECONDS)

    def _report_utilization(self, start_time, start_cpu_seconds):
        now, cpu_seconds = self.cluster.events.now, self.machine.cpu_seconds
        if now > start_time:
            self.core.report_cpu_utilization(min((cpu_seconds - start_cpu_seconds) / (now - start_time), 1.0))
        self.machine.call_later(UTILIZATION_INTERVAL_SECONDS, self._report_utilization, now, cpu_seconds)


class LimitedCluster(SimulatedCluster):
    process_class = LimitedProcess

    def __init__(self, **settings):
        super().__init__(**settings)
        self.counts = Counter()
        self.interfaces = {router: NetworkInterface(self.events) for router in self.routers}

    def limit_router(self, router, *, cpu_slowdown=1.0, network_slowdown=1.0):
        """Until this call, a router has no limits, so that a load can start all at once."""
        self.interfaces[router].packets_per_second = PACKETS_PER_SECOND * len(router.processes) / network_slowdown
        for process in router.processes:
            process.machine.slowdown = cpu_slowdown


def call_before(target, name, callback):
    function = getattr(target, name)

    def call_both(*arguments, **keywords):
        callback(*arguments)
        return function(*arguments, **keywords)

    setattr(target, name, call_both)
