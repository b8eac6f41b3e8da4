"""asyncio on simulated time, so that the production HTTP server runs unchanged inside a simulated process."""

import asyncio
import contextvars


class SimulatedEventLoop(asyncio.AbstractEventLoop):
    """Callbacks are events of `machine`: they wait while it is paused, and never run after it has stopped."""

    def __init__(self, machine):
        self._machine = machine

    def time(self):
        return self._machine.monotonic()

    def call_soon(self, callback, *arguments, context=None):
        return self.call_later(0, callback, *arguments, context=context)

    def call_at(self, when, callback, *arguments, context=None):
        return self.call_later(max(when - self.time(), 0), callback, *arguments, context=context)

    def call_later(self, delay, callback, *arguments, context=None):
        context = context or contextvars.copy_context()
        return self._machine.call_later(delay, self.run_callback, context.run, callback, *arguments)

    def run_callback(self, callback, *arguments):
        """Call `callback` with this loop as the running one. Its exceptions fail the simulation."""
        outer_loop = asyncio._get_running_loop()
        asyncio._set_running_loop(self)
        try:
            return callback(*arguments)
        finally:
            asyncio._set_running_loop(outer_loop)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, **options):
        return asyncio.Task(coroutine, loop=self, **options)

    def get_debug(self):
        return False

    def is_running(self):
        return self._machine.is_running

    def is_closed(self):
        return False

    def call_exception_handler(self, context):
        # The only report without an exception is that of a pending task, which every stopped process leaves behind.
        if "exception" in context:
            raise context["exception"]
