"""Routers that get little CPU time: they never stall for long, but every step takes an iteration of a slow loop."""

from itertools import cycle

from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.events import Machine
from tests.simulation.cluster.lossy_machines import LossyMachine
from tests.simulation.cluster.routers import RouterProcess

LASTING_FAULTS = ("none", "half-speed", "stutter", "loss")
"""Those of `benchmarks.slow_router`."""
_PAUSE_AND_RUN_SECONDS = {"half-speed": ((0.1, 0.25), (0.0, 0.01)), "stutter": ((0.05, 0.35), (0.1, 0.9))}


def start_lasting_fault(cluster, router, fault, duration_seconds):
    """At half speed, a saturated event loop is modeled by its long iterations, which less load does not shorten."""
    events, random, end_time = cluster.events, cluster.random, cluster.events.now + duration_seconds

    def pause_router():
        if events.now < end_time:
            pause_seconds, run_seconds = (random.uniform(*bounds) for bounds in _PAUSE_AND_RUN_SECONDS[fault])
            router.pause()
            events.schedule(pause_seconds, router.resume)
            events.schedule(pause_seconds + run_seconds, pause_router)

    if fault == "loss":
        events.schedule(duration_seconds, setattr, LossyMachine(cluster, router, (), 0.08), "is_losing", False)
    elif fault != "none":
        pause_router()


class SlowMachine(Machine):
    iteration_seconds = 0.0
    """The duration of an iteration of the event loop, or 0 for full speed."""

    def slow_down(self, iteration_seconds, duration_seconds):
        self.iteration_seconds = iteration_seconds
        self.events.schedule(duration_seconds, setattr, self, "iteration_seconds", 0.0)
        self._run_iteration()

    def _run_iteration(self):
        self.resume()
        if self.iteration_seconds:
            self.is_paused = True
            self.events.schedule(self.iteration_seconds, self._run_iteration)


class SlowProcess(RouterProcess):
    machine_class = SlowMachine


class SlowCluster(SimulatedCluster):
    process_class = SlowProcess

    def slow_down_router(self, router, iteration_seconds, duration_seconds):
        for process in router.processes:
            process.machine.slow_down(iteration_seconds, duration_seconds)

    def delay_links(self, router, delay_seconds, duration_seconds):
        """Delay every frame between `router` and its peers, in both directions."""
        network, send_frame = self.network, self.network.send

        def send_delayed_frame(sender, receiver_id, receive):
            if router in (sender.router, network.processes[receiver_id].router):
                self.events.schedule(delay_seconds, send_frame, sender, receiver_id, receive)
            else:
                send_frame(sender, receiver_id, receive)

        network.send = send_delayed_frame
        self.events.schedule(duration_seconds, delattr, network, "send")


def delay_writes(monkeypatch, process, log_write_seconds):
    """The log's writes take the given durations in turn, and all others the shortest, which is that of one sync."""
    call_later, durations = process.machine.call_later, cycle(log_write_seconds)
    sync_seconds, storage = min(log_write_seconds), process._storage

    def count_sync():
        storage.log_sync_count += 1

    def schedule_call(seconds, callback, *arguments):
        if callback == process._complete_storage:
            seconds = next(durations) if arguments == ("log",) else sync_seconds
            for sync_index in range(round(seconds / sync_seconds)) if arguments == ("log",) else ():
                call_later((sync_index + 0.999) * sync_seconds, count_sync)
        return call_later(seconds, callback, *arguments)

    monkeypatch.setattr(process.machine, "call_later", schedule_call)
