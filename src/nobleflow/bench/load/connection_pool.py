"""The idle HTTP connections of one load process, for `connection_reuse_share`."""

from collections import defaultdict

from bench_fastpath import EventParser, ResponseSocket, TokenLog

from nobleflow.bench.load.event_stream import EventStreamParser


class ConnectionPool:
    def __init__(self, event_parser: EventParser) -> None:
        self._event_parser = event_parser
        self._sockets_by_router: defaultdict[str, dict[ResponseSocket, None]] = defaultdict(dict)

    def take_socket(self, router_id: str) -> ResponseSocket | None:
        """Return the most recently used connection. The caller attaches its own callbacks at once."""
        sockets = self._sockets_by_router[router_id]
        return sockets.popitem()[0] if sockets else None

    def add_socket(self, router_id: str, socket: ResponseSocket, parser: EventStreamParser) -> None:
        """The response's last event has arrived. The connection is idle once `parser` has seen the end of the body."""
        sockets = self._sockets_by_router[router_id]

        def remove_socket() -> None:
            sockets.pop(socket, None)
            socket.reset()

        def receive_data(data: bytes) -> None:
            try:
                is_unexpected = parser.is_complete or any(parser.parse_events(data))
            except ValueError:
                is_unexpected = True
            if is_unexpected:
                remove_socket()
            elif parser.is_complete:
                sockets[socket] = None

        socket.attach(TokenLog(self._event_parser, None), receive_data, remove_socket)
        if parser.is_complete:
            sockets[socket] = None
