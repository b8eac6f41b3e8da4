"""Computes masks in child processes, so that no grammar crashes the worker or delays another answer.

A router has compiled each grammar, but with another stack size and perhaps another build. See journal/json-output.md.
"""

import asyncio
import contextlib
import pickle
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple

from nobleflow.worker.grammar import GrammarMatcher, InvalidPrefixError, TokenMask, create_tokenizer

MASK_TIMEOUT_SECONDS = 20.0
"""It includes the start of the process."""
CPU_SECONDS_PER_ANSWER, CPU_SECONDS_PER_TOKEN = 2.0, 0.01
"""An answer's budget. A usual mask takes 0.1 ms, but nested repetitions in a pattern make each slower than the last."""
_MIN_TIMER_SECONDS = 0.001


_Reply = tuple[int, TokenMask]
"""How many tokens of a draft are allowed, and the mask after them."""


class Draft(NamedTuple):
    """Tokens that were sampled without a mask."""

    answer_token_ids: list[int]
    token_ids: list[int]
    handle_reply: Callable[[int, TokenMask], None]


class _MatcherProcess:
    """It serves one answer at a time, and exits when its input closes."""

    def __init__(self, vocabulary: bytes) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,  # A panic's message could quote the answer.
        )
        self._start = asyncio.create_task(asyncio.to_thread(self._exchange_message, vocabulary))

    @property
    def is_running(self) -> bool:
        return self._process.poll() is None

    async def compute_mask(
        self, grammar: str | None, answer_token_ids: list[int], draft_token_ids: list[int]
    ) -> _Reply | None:
        """A `grammar` of None is that of the previous call. Return None after any failure."""
        await self._start
        max_cpu_seconds = CPU_SECONDS_PER_ANSWER + CPU_SECONDS_PER_TOKEN * len(answer_token_ids)
        message = pickle.dumps((grammar, answer_token_ids, draft_token_ids, max_cpu_seconds))
        return await asyncio.to_thread(self._exchange_message, message)

    def _exchange_message(self, message: bytes) -> _Reply | None:
        assert self._process.stdin and self._process.stdout
        try:
            self._process.stdin.write(message)
            self._process.stdin.flush()
            reply: _Reply | None = pickle.load(self._process.stdout)
        except (OSError, ValueError, EOFError, pickle.UnpicklingError):
            return None
        return reply

    def kill(self) -> None:
        with contextlib.suppress(OSError), self._process:
            self._process.kill()


class MatcherPool:
    """It keeps an idle process, because starting one would add to the stall of a handoff."""

    def __init__(self, tokens: Sequence[bytes], control_token_ids: Collection[int]) -> None:
        self._vocabulary = pickle.dumps((tokens, control_token_ids))
        self._idle_processes: list[_MatcherProcess] = []
        self._is_closed = False

    def start(self) -> None:
        if not (self._idle_processes or self._is_closed):
            with contextlib.suppress(OSError):  # `acquire_process` tries again.
                self._idle_processes.append(_MatcherProcess(self._vocabulary))

    def acquire_process(self) -> _MatcherProcess:
        while self._idle_processes and not self._idle_processes[-1].is_running:
            self._idle_processes.pop().kill()
        return self._idle_processes.pop() if self._idle_processes else _MatcherProcess(self._vocabulary)

    def release_process(self, process: _MatcherProcess) -> None:
        self._idle_processes.append(process)
        if self._is_closed:
            self.close()

    def close(self) -> None:
        self._is_closed = True
        while self._idle_processes:
            self._idle_processes.pop().kill()


class BackgroundMatcher:
    """The masks of one answer."""

    def __init__(self, pool: MatcherPool, grammar: str, handle_result: Callable[[bool], None]) -> None:
        """`handle_result` is told whether a requested mask is ready. If not, the grammar or the answer is unusable."""
        self._pool = pool
        self._grammar = grammar
        self._handle_result = handle_result
        self._process: _MatcherProcess | None = None
        self._task: asyncio.Task[None] | None = None
        self._result: tuple[list[int], TokenMask] | None = None
        self._draft: Draft | None = None

    def add_draft(self, draft: Draft) -> None:
        """The next request verifies it, unless that is for another answer."""
        self._draft, self._result = draft, None

    def get_mask(self, answer_token_ids: list[int]) -> TokenMask | None:
        return self._result[1] if self._result and self._result[0] == answer_token_ids else None

    def request_mask(self, answer_token_ids: list[int]) -> asyncio.Task[None] | None:
        """Return the new computation, unless the mask is ready or another computation is still running."""
        if self._task or self.get_mask(answer_token_ids):
            return None
        draft = self._draft if self._draft and self._draft.answer_token_ids == answer_token_ids else None
        self._task, self._draft = asyncio.create_task(self._compute_mask(answer_token_ids, draft)), None
        return self._task

    async def _compute_mask(self, answer_token_ids: list[int], draft: Draft | None) -> None:
        reply, draft_token_ids = None, draft.token_ids if draft else []
        with contextlib.suppress(OSError, TimeoutError):
            grammar = None if self._process else self._grammar
            self._process = self._process or self._pool.acquire_process()
            async with asyncio.timeout(MASK_TIMEOUT_SECONDS):
                reply = await self._process.compute_mask(grammar, answer_token_ids, draft_token_ids)
        self._task = None
        if reply is None:
            self._kill_process()
        else:
            if self._result:  # After the first token, because a starting process competes for the CPU.
                self._pool.start()
            allowed_count, mask = reply
            self._result = answer_token_ids + draft_token_ids[:allowed_count], mask
            if draft:
                draft.handle_reply(allowed_count, mask)
        self._handle_result(reply is not None)

    def _kill_process(self) -> None:
        if self._process:
            self._process.kill()
            self._process = None
            self._pool.start()

    def release_process(self) -> None:
        """A later request takes another process."""
        if self._task:
            self._task.cancel()
            self._task = None
            self._kill_process()
        elif self._process:
            self._pool.release_process(self._process)
            self._process = None


def _serve_masks() -> None:
    """The worker finishes its answers after Ctrl-C or SIGTERM, which this process may get too."""
    for name in ("SIGINT", "SIGTERM", "SIGBREAK"):
        signal.signal(getattr(signal, name, signal.SIGINT), signal.SIG_IGN)
    tokenizer, reply = create_tokenizer(*pickle.load(sys.stdin.buffer)), None
    while True:
        pickle.dump(reply, sys.stdout.buffer)
        sys.stdout.buffer.flush()
        grammar, answer_token_ids, draft_token_ids, max_cpu_seconds = pickle.load(sys.stdin.buffer)
        if grammar is not None:
            start_time = time.process_time()
        _set_cpu_timer(max(start_time + max_cpu_seconds - time.process_time(), _MIN_TIMER_SECONDS))
        if grammar is not None:
            matcher = GrammarMatcher(tokenizer, grammar)
        allowed_count = matcher.count_allowed_tokens(answer_token_ids, draft_token_ids) if draft_token_ids else 0
        reply = allowed_count, matcher.compute_mask(answer_token_ids + draft_token_ids[:allowed_count])
        _set_cpu_timer(0)
        if time.process_time() - start_time > max_cpu_seconds:
            return


def _set_cpu_timer(seconds: float) -> None:
    """Its signal ends the process even inside llguidance. On Windows, only MASK_TIMEOUT_SECONDS ends a slow mask."""
    if sys.platform != "win32":
        signal.signal(signal.SIGPROF, signal.SIG_DFL)
        signal.setitimer(signal.ITIMER_PROF, seconds)


if __name__ == "__main__":
    with contextlib.suppress(EOFError, InvalidPrefixError):
        _serve_masks()
