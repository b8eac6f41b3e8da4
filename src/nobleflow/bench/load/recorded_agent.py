"""The agent of a simulated worker: the product's, with a recorder."""

import msgspec

from nobleflow.bench.load.chat_api import tokenize_prompt
from nobleflow.bench.load.offload import OffloadingAgent
from nobleflow.bench.load.worker_recorder import WorkerRecorder
from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.worker import Assign, Hello, Prepare, RouterFrame, Stop


class RecordedAgent(OffloadingAgent):
    recorder: WorkerRecorder
    declared_speed_factor: float
    tokenizes_messages: bool

    def build_hello(self, connection_number: int) -> Hello:
        hello = super().build_hello(connection_number)
        hello.prefill_tokens_per_second *= self.declared_speed_factor
        hello.decode_tokens_per_second *= self.declared_speed_factor
        return hello

    def handle_recalled_frame(self, frame: RouterFrame) -> None:
        if isinstance(frame, Prepare):
            if self.tokenizes_messages:
                frame.request = _tokenize_messages(frame.request)
            self.handle_prepare(frame)
            return
        if isinstance(frame, Assign):
            self.recorder.record_assign(frame)
        elif isinstance(frame, Stop):
            self.recorder.record_stop(frame)
        super().handle_recalled_frame(frame)

    def handle_prepare(self, frame: Prepare) -> None:
        super().handle_recalled_frame(frame)
        refusal = "departing" if self.is_departing else "full"
        self.recorder.record_prepare(frame, self.jobs.get(frame.receipt), refusal)


def _tokenize_messages(encoded_request: msgspec.Raw) -> msgspec.Raw:
    """Make the generator treat a chat request as it does a native one: same prefill, and only words."""
    request = msgspec.msgpack.decode(encoded_request, type=GenerationRequest)
    request.messages, request.prompt_token_ids = None, tokenize_prompt(request.messages or ()).tolist()
    return msgspec.Raw(msgspec.msgpack.encode(request))
