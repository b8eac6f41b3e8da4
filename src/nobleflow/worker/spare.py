"""An idle connection to a second router, which saves a failover its handshakes. See journal/router-stalls.md."""

from random import Random

from nobleflow.protocol.worker import SPARE_FRAME, SPARE_INTERVAL_SECONDS, Welcome
from nobleflow.worker.interface import Connection, ConnectionListener, Dialer, Timer, Timers
from nobleflow.worker.routers import RouterDirectory


class SpareConnection:
    """Once it is open, it is the Dialer of one attempt, to which it passes its connection and all further events."""

    def __init__(self, dialer: Dialer, url: str) -> None:
        self.url = url
        self.is_open = False
        self._listener: ConnectionListener | None = None
        self._connection: Connection | None = dialer.dial(url, self)

    def dial(self, url: str, listener: ConnectionListener) -> Connection:
        assert self._connection is not None
        connection, self._connection, self._listener = self._connection, None, listener
        return connection

    def renew(self) -> None:
        if self._connection is not None:
            self._connection.send(SPARE_FRAME)

    def close(self) -> None:
        connection, self._connection, self.is_open = self._connection, None, False
        if connection is not None:
            connection.close()

    def handle_tcp_connected(self) -> None:
        pass

    def handle_open(self) -> None:
        self.is_open = True
        self.renew()

    def handle_data(self, data: bytes) -> None:
        """Before Hello, a router sends only Rejected."""
        if self._listener is not None:
            self._listener.handle_data(data)
        else:
            self.close()

    def handle_partial_data(self) -> None:
        if self._listener is not None:
            self._listener.handle_partial_data()

    def handle_close(self, reason: str, is_permanent: bool = False) -> None:
        if self._listener is not None:
            self._listener.handle_close(reason, is_permanent)
        else:
            self.close()


class SpareKeeper:
    """It dials at a random time in each interval, so that a router's failure causes no burst of handshakes."""

    def __init__(self, directory: RouterDirectory, dialer: Dialer, timers: Timers, random: Random) -> None:
        self._directory = directory
        self._dialer = dialer
        self._timers = timers
        self._random = random
        self._url: str | None = None
        self._spare: SpareConnection | None = None
        self._timer: Timer | None = None

    def start(self, current_url: str, welcome: Welcome) -> None:
        """Call it for every Welcome. An open spare is kept while its router is advertised."""
        self._url = self._directory.resolve_url(welcome.spare_url)
        live_urls = set(map(self._directory.resolve_url, welcome.router_urls)) - {current_url}
        if self._spare and self._spare.url not in live_urls:
            self._close_spare()
        if self._timer is None and self._url is not None:
            self._schedule_review()

    def stop(self) -> None:
        self._close_spare()
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def take_spare(self, url: str | None) -> SpareConnection | None:
        """Return the spare if it is open and leads to `url`. None stands for any router."""
        spare = self._spare
        if spare is None or not spare.is_open or (url and self._directory.resolve_url(url) != spare.url):
            return None
        self._spare = None
        return spare

    def _schedule_review(self) -> None:
        """Each renewal wakes the other router, so an open spare uses nearly the whole interval."""
        min_share = 0.95 if self._spare and self._spare.is_open else 0.4
        delay_seconds = SPARE_INTERVAL_SECONDS * self._random.uniform(min_share, 1)
        self._timer = self._timers.call_later(delay_seconds, self._check_spare)

    def _check_spare(self) -> None:
        self._schedule_review()
        if self._spare and self._spare.is_open:
            self._spare.renew()
            return
        self._close_spare()
        if self._url is not None:
            self._spare = SpareConnection(self._dialer, self._url)

    def _close_spare(self) -> None:
        if self._spare is not None:
            self._spare.close()
            self._spare = None
