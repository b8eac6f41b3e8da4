"""One JSON object per line on stderr. Log with a constant message: `logger.info("link closed", extra={...})`."""

import contextlib
import json
import logging
import os
import queue
import select
import signal
import sys
import threading
from collections.abc import Iterator
from datetime import UTC, datetime

MAX_QUEUED_RECORDS = 10_000

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


def _encode_value(value: object) -> str:
    return value.hex() if isinstance(value, bytes) else str(value)


class JsonFormatter(logging.Formatter):
    def __init__(self, static_fields: dict[str, object]) -> None:
        super().__init__()
        self._static_fields = static_fields

    def format(self, record: logging.LogRecord) -> str:
        fields: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "message": record.getMessage(),
            **self._static_fields,
        }
        fields.update((name, value) for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES)
        if record.exc_info and isinstance(record.exc_info[1], BaseException):
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=_encode_value)


class BoundedQueueHandler(logging.Handler):
    """Writes from a thread, and drops and counts records while `descriptor` is blocked or fails. No caller waits."""

    def __init__(self, descriptor: int = 2) -> None:
        super().__init__()
        self._descriptor = descriptor
        self.dropped_record_count = 0
        self._lines: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._writer = threading.Thread(target=self._write_lines, name="log-writer", daemon=True)
        self._has_partial_line = False
        # The thread inherits the mask. It must not receive a signal that the main thread awaits with sigtimedwait.
        with _block_signals():
            self._writer.start()

    def emit(self, record: logging.LogRecord) -> None:
        if self._lines.qsize() < MAX_QUEUED_RECORDS:
            self._lines.put(self.format(record))
        else:
            self.dropped_record_count += 1

    def close(self) -> None:
        """Write the queued records. `logging.shutdown` calls this at exit."""
        self._lines.put(None)
        self._writer.join(timeout=1.0)
        super().close()

    def _write_lines(self) -> None:
        while (line := self._lines.get()) is not None:
            try:
                self._write_line(line)
            except OSError:
                self.dropped_record_count += 1

    def _write_line(self, line: str) -> None:
        """One system call per line, if possible, keeps the lines of processes that share stderr apart."""
        data = b"\n" * self._has_partial_line + line.encode() + b"\n"
        while data:
            try:
                data = data[os.write(self._descriptor, data) :]
                self._has_partial_line = bool(data)
            except BlockingIOError:
                select.select([], [self._descriptor], [])


@contextlib.contextmanager
def _block_signals() -> Iterator[None]:
    if sys.platform == "win32":
        yield
        return
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


def configure_logging(level: str = "info", **static_fields: object) -> BoundedQueueHandler:
    """Route all loggers to stderr. Every line carries `static_fields`, such as `router_id`."""
    handler = BoundedQueueHandler()
    handler.setFormatter(JsonFormatter(static_fields))
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging.captureWarnings(True)
    return handler
