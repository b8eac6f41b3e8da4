"""An agent that breaks the worker protocol on purpose while a `worker_misbehaviour` fault is active."""

from array import array

from nobleflow.bench.load.constraints import VIOLATING_TOKEN_ID
from nobleflow.bench.load.offload import LendingGenerator
from nobleflow.bench.load.recorded_agent import RecordedAgent
from nobleflow.bench.workload import Misbehaviour
from nobleflow.protocol.worker import Hello, Prepare, Refused
from nobleflow.worker.job import Job

INVALID_TOKEN_ID = 999_999
RECONNECT_INTERVAL_SECONDS = 1.5


class MisbehavingGenerator(LendingGenerator):
    writes_invalid_tokens = False

    def update_job(self, job: Job) -> None:
        super().update_job(job)
        if self.writes_invalid_tokens:
            token_ids = self._jobs[job].remaining_token_ids
            token_ids[:] = array("I", [VIOLATING_TOKEN_ID if job.request.grammar else INVALID_TOKEN_ID]) * len(
                token_ids
            )


class MisbehavingAgent(RecordedAgent):
    _generator: MisbehavingGenerator
    _misbehaviour: Misbehaviour | None = None
    _connection_number = 0

    def set_misbehaviour(self, misbehaviour: Misbehaviour | None) -> None:
        self._misbehaviour = misbehaviour
        self._generator.writes_invalid_tokens = misbehaviour == "invalid_tokens"
        if misbehaviour == "reconnect_loop":
            self._generator.suspend()
            self._reconnect()
        else:
            self._generator.resume()

    def build_hello(self, connection_number: int) -> Hello:
        if self._misbehaviour != "reconnect_loop":
            self._connection_number = connection_number
        return super().build_hello(self._connection_number)

    def handle_prepare(self, frame: Prepare) -> None:
        if self._misbehaviour == "ignore_prepare":
            self.recorder.record_prepare(frame, None, "ignored")
        elif self._misbehaviour == "false_refusal":
            self._link.send(Refused(frame.receipt, "invalid_prompt"))
            self.recorder.record_prepare(frame, None, "invalid_prompt")
        else:
            super().handle_prepare(frame)

    def _reconnect(self) -> None:
        if self._misbehaviour == "reconnect_loop":
            self._link.move()
            self._timers.call_later(RECONNECT_INTERVAL_SECONDS, self._reconnect)
