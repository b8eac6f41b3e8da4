"""A machine with a router and some workers, whose network link loses packets. See journal/lossy-machines.md."""

from collections import defaultdict

from tests.simulation.cluster.capacity import RETRANSMISSION_SECONDS

LOSS_PROBABILITY = 0.03
REPEATED_LOSS_PROBABILITY = 0.3
MAX_RETRANSMISSION_COUNT = 4


class LossyMachine:
    """TCP repeats a lost frame after a delay that doubles, and later frames wait behind it."""

    def __init__(self, cluster, router, workers, loss_probability=None):
        self._cluster, self._router, self._loss_probability = cluster, router, loss_probability or LOSS_PROBABILITY
        self.is_losing = True
        self._arrival_times = defaultdict(float)
        self._send_frame, cluster.network.send = cluster.network.send, self._send_peer_frame
        for worker in cluster.workers:
            worker.draw_loss_delay = self._build_worker_delay(is_local=worker in workers)

    def _draw_delay(self):
        delay_seconds, probability = 0.0, self._loss_probability * self.is_losing
        for _ in range(MAX_RETRANSMISSION_COUNT):
            if self._cluster.random.random() >= probability:
                break
            delay_seconds, probability = 2 * delay_seconds + RETRANSMISSION_SECONDS, REPEATED_LOSS_PROBABILITY
        return delay_seconds

    def _build_worker_delay(self, *, is_local):
        return lambda router: self._draw_delay() if is_local != (router is self._router) else 0.0

    def _send_peer_frame(self, sender, receiver_id, receive):
        events, link = self._cluster.events, (sender.info.process_id, receiver_id)
        receiver = self._cluster.network.processes.get(receiver_id)
        if receiver is None or (sender.router is self._router) == (receiver.router is self._router):
            self._send_frame(sender, receiver_id, receive)
        else:
            self._arrival_times[link] = max(self._arrival_times[link] + 1e-7, events.now + self._draw_delay())
            events.schedule(self._arrival_times[link] - events.now, self._send_frame, sender, receiver_id, receive)
