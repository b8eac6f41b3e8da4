"""Has each new schema compiled in a child process, before anything is reserved for its request."""

import asyncio
import hashlib
from collections import OrderedDict
from weakref import WeakValueDictionary

import msgspec

from nobleflow.grammar.messages import MAX_COMPILE_SECONDS, Compilation, CompileGrammar, GrammarProcesses, Reply
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.timeouts import START_TIMEOUT_SECONDS

MAX_COMPILATIONS = 4
"""At a time, of which a wallet has one."""
MAX_WAIT_SECONDS = START_TIMEOUT_SECONDS - MAX_COMPILE_SECONDS
_MAX_CACHED_CHARACTERS = 16 << 20
_ENTRY_OVERHEAD = 1024
_TOO_COMPLEX = Compilation(
    error=f"a schema is too complex: compiling it takes over {MAX_COMPILE_SECONDS:g} s, or too much memory or stack"
)


class _CompilerProcess:
    """Compiles one request at a time. It is reused, because a fork costs as much as ten ordinary schemas."""

    def __init__(self, processes: GrammarProcesses) -> None:
        self.is_running = True
        self._result: asyncio.Future[Compilation | None] | None = None
        self._channel = processes.open_channel(self._receive_reply, self._handle_exit, is_shared=False)

    def compile_grammar(self, request: CompileGrammar) -> asyncio.Future[Compilation | None]:
        self._result = asyncio.get_running_loop().create_future()
        self._channel.send_request(request)
        return self._result

    def _receive_reply(self, reply: Reply) -> None:
        assert isinstance(reply, Compilation)
        self._finish_request(reply, keeps_process=reply.is_process_reusable)

    def _handle_exit(self, status: int) -> None:
        self._finish_request(_TOO_COMPLEX if status else None, keeps_process=False)

    def _finish_request(self, result: Compilation | None, *, keeps_process: bool) -> None:
        if not keeps_process:
            self.is_running = False
            self._channel.close()
            del self._channel  # It refers to this object.
        if self._result is not None and not self._result.done():
            self._result.set_result(result)


class GrammarCompiler:
    def __init__(self, processes: GrammarProcesses) -> None:
        self._processes = processes
        self._results: OrderedDict[bytes, Compilation] = OrderedDict()
        self._cached_size = 0
        self._idle_processes: list[_CompilerProcess] = []
        self._semaphore = asyncio.Semaphore(MAX_COMPILATIONS)
        self._wallet_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def compile_grammar(self, wallet_id: str, request: CompileGrammar) -> Compilation:
        """Raise RequestError unless the result has a grammar."""
        # Wallets share no entry, or a quick answer would tell one that another uses a schema.
        digest = hashlib.sha256(msgspec.msgpack.encode((wallet_id, request))).digest()
        if result := self._results.get(digest):
            self._results.move_to_end(digest)
        else:
            # A client that disconnects must not free its wallet's lock while the process runs.
            result = await asyncio.shield(self._compile_in_turn(wallet_id, digest, request))
        if result is None:
            raise RequestError("overloaded", "this router cannot compile another schema now")
        if result.error:
            raise RequestError("invalid", result.error, result.parameter)
        return result

    async def _compile_in_turn(self, wallet_id: str, digest: bytes, request: CompileGrammar) -> Compilation | None:
        lock = self._wallet_locks.setdefault(wallet_id, asyncio.Lock())
        try:
            async with asyncio.timeout(MAX_WAIT_SECONDS) as timeout, lock, self._semaphore:
                timeout.reschedule(None)
                result = self._results.get(digest) or await self._run_process(request)
                if result is _TOO_COMPLEX:  # Something else may have killed that process.
                    result = await self._run_process(request, needs_new_process=True)
                if result and result is not _TOO_COMPLEX:
                    self._store_result(digest, result)
                return result
        except TimeoutError:
            return None

    async def _run_process(self, request: CompileGrammar, *, needs_new_process: bool = False) -> Compilation | None:
        """Return None if the process did not start."""
        self._idle_processes = [process for process in self._idle_processes if process.is_running]
        reuses_process = self._idle_processes and not needs_new_process
        process = self._idle_processes.pop() if reuses_process else _CompilerProcess(self._processes)
        result = await process.compile_grammar(request)
        if process.is_running:
            self._idle_processes.append(process)
        return result

    def _store_result(self, digest: bytes, result: Compilation) -> None:
        if digest not in self._results:
            self._results[digest] = result
            self._cached_size += len(result.grammar) + _ENTRY_OVERHEAD
        while self._cached_size > _MAX_CACHED_CHARACTERS:
            self._cached_size -= len(self._results.popitem(last=False)[1].grammar) + _ENTRY_OVERHEAD
