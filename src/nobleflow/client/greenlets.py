"""Lets an event loop run in a greenlet, which is what gevent and eventlet make of a thread.

asyncio stores the running loop for each OS thread, so all other greenlets would take that loop for theirs.
See journal/client-event-loops.md.
"""

import asyncio
import sys
import weakref
from typing import Any

_LoopState = tuple[asyncio.AbstractEventLoop | None, tuple[Any, ...]]
"""The running loop and its hooks for asynchronous generators."""

_swapped_states: weakref.WeakKeyDictionary[object, _LoopState] = weakref.WeakKeyDictionary()
"""By isolated greenlet: its own state while it is suspended, and that of the others while it runs."""
_traced_hubs: weakref.WeakSet[object] = weakref.WeakSet()
"""One for each OS thread that has the trace function."""


def isolate_greenlet() -> None:
    """Give the current greenlet a running loop of its own. An OS thread has that already."""
    greenlet = sys.modules.get("greenlet")
    if greenlet is None or (current := greenlet.getcurrent()).parent is None:
        return
    _swapped_states[current] = None, (None, None)
    _swap_state(current)
    if current.parent not in _traced_hubs:
        _traced_hubs.add(current.parent)

        def trace_switch(event: str, origin_and_target: tuple[object, object]) -> None:
            for participant in origin_and_target:
                if participant in _swapped_states:
                    _swap_state(participant)
            if previous_trace:
                previous_trace(event, origin_and_target)

        previous_trace = greenlet.settrace(trace_switch)


def _swap_state(isolated_greenlet: object) -> None:
    loop, hooks = _swapped_states[isolated_greenlet]
    _swapped_states[isolated_greenlet] = asyncio._get_running_loop(), sys.get_asyncgen_hooks()
    asyncio._set_running_loop(loop)
    sys.set_asyncgen_hooks(*hooks)
