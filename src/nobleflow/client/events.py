"""An incremental parser of the routers' server-sent events, whose lines end with a line feed."""

_MOVE_PREFIX = b": move"


class EventParser:
    def __init__(self) -> None:
        self._incomplete_event = b""

    def parse_events(self, data: bytes) -> list[tuple[bytes, bytes]]:
        """Return the name and the data of each event that `data` completes. Of the comments, only `move` counts."""
        *blocks, self._incomplete_event = (self._incomplete_event + data).split(b"\n\n")
        events = []
        for block in blocks:
            fields = dict(line.partition(b": ")[::2] for line in block.split(b"\n"))
            if b"data" in fields:
                events.append((fields.get(b"event", b"message"), fields[b"data"]))
            elif block.startswith(_MOVE_PREFIX):
                events.append((b"move", block.removeprefix(_MOVE_PREFIX)))
        return events
