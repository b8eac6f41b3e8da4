"""Grammar processes that run inside the test's own process, and take no CPU time."""

from collections import deque

from nobleflow.grammar.compiler import compile_grammar
from nobleflow.grammar.messages import Compilation, CompileGrammar
from nobleflow.grammar.verifier import SHARED_LIMITS, Verifier


class StoppedClock:
    def monotonic(self):
        return 0.0

    thread_time = monotonic


class InlineChannel:
    def __init__(self, schedule, receive_reply, handle_exit, is_shared):
        self.is_shared, self.is_open, self.is_paused = is_shared, True, False
        self.requests, self.request_count = deque(), 0
        self._schedule, self._receive_reply, self._handle_exit = schedule, receive_reply, handle_exit
        self._verifier = Verifier(SHARED_LIMITS, StoppedClock(), [0], lambda: None)
        self.matcher_ids = []

    def send_request(self, request):
        self.requests.append(request)
        self.request_count += 1
        self._schedule(self.answer_requests)

    def answer_requests(self):
        while self.is_open and self.requests and not self.is_paused:
            if isinstance(request := self.requests.popleft(), CompileGrammar):
                result = compile_grammar(request)
                self._receive_reply(Compilation(result.grammar, False, result.error, result.parameter))
            else:
                self.matcher_ids += [opening.matcher_id for opening in request.opened]
                self._receive_reply(self._verifier.verify_runs(request))

    def close(self):
        self.is_open = False

    def crash(self, matcher_id=0):
        self.close()
        self._handle_exit(matcher_id)


class InlineGrammarProcesses:
    def __init__(self, schedule):
        """`schedule` calls a function later, in the order of its calls."""
        self._schedule = schedule
        self.channels = []

    def prepare_processes(self):
        pass

    def open_channel(self, receive_reply, handle_exit, *, is_shared):
        self.channels = [channel for channel in self.channels if channel.is_open]
        self.channels.append(InlineChannel(self._schedule, receive_reply, handle_exit, is_shared))
        return self.channels[-1]
