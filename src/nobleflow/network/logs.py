"""One JSON object per line on stderr. Log with a constant message: `logger.info("link closed", extra={...})`."""

import json
import logging
import os
import queue
import threading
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
    """Writes from a thread, and drops and counts records while stderr is blocked, so the event loop never waits."""

    def __init__(self) -> None:
        super().__init__()
        self.dropped_record_count = 0
        self._lines: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._writer = threading.Thread(target=self._write_lines, name="log-writer", daemon=True)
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
            # One system call per line keeps the lines of processes that share stderr apart.
            os.write(2, line.encode() + b"\n")


def configure_logging(level: str = "info", **static_fields: object) -> BoundedQueueHandler:
    """Route all loggers to stderr. Every line carries `static_fields`, such as `router_id`."""
    handler = BoundedQueueHandler()
    install_handler(handler, level, static_fields)
    return handler


def install_handler(handler: logging.Handler, level: str, static_fields: dict[str, object]) -> None:
    handler.setFormatter(JsonFormatter(static_fields))
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging.captureWarnings(True)
