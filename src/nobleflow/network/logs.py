"""One JSON object per line on stderr. Log with a constant message: `logger.info("link closed", extra={...})`."""

import atexit
import logging
import queue
import sys
from datetime import UTC, datetime
from logging.handlers import QueueHandler, QueueListener

import msgspec

MAX_QUEUED_RECORDS = 10_000

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}
_encode_json = msgspec.json.Encoder(enc_hook=str).encode


class JsonFormatter(logging.Formatter):
    def __init__(self, static_fields: dict[str, object]) -> None:
        super().__init__()
        self._static_fields = static_fields

    def format(self, record: logging.LogRecord) -> str:
        fields: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "logger": record.name,
            "message": record.getMessage(),
            **self._static_fields,
        }
        fields.update((name, value) for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES)
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return _encode_json(fields).decode()


class BoundedQueueHandler(QueueHandler):
    """Drops and counts records while stderr is blocked, so that logging never blocks the event loop."""

    dropped_record_count = 0

    def enqueue(self, record: logging.LogRecord) -> None:
        try:
            self.queue.put_nowait(record)
        except queue.Full:
            self.dropped_record_count += 1


def configure_logging(level: str = "info", **static_fields: object) -> BoundedQueueHandler:
    """Route all loggers to stderr. Every line carries `static_fields`, such as `router_id`."""
    records: queue.Queue[logging.LogRecord] = queue.Queue(MAX_QUEUED_RECORDS)
    handler = BoundedQueueHandler(records)
    handler.setFormatter(JsonFormatter(static_fields))
    listener = QueueListener(records, logging.StreamHandler(sys.stderr))
    listener.start()
    atexit.register(listener.stop)
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging.captureWarnings(True)
    return handler
