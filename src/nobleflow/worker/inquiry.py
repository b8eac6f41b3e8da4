"""A short connection that carries one router's inquiry to another, which the first cannot reach."""

from collections.abc import Callable

from nobleflow.protocol.worker import INQUIRY_TIMEOUT_SECONDS, MOVE_HERE_FRAME, PROTOCOL_VERSION, Inquiry, encode_frame
from nobleflow.worker.interface import Dialer, Timers
from nobleflow.worker.spare import SpareConnection


class InquiryConnection(SpareConnection):
    """It closes itself unless the router requests the worker, and `handle_request` then takes it over."""

    def __init__(
        self,
        dialer: Dialer,
        url: str,
        payload: bytes,
        timers: Timers,
        handle_request: Callable[["InquiryConnection"], None],
    ) -> None:
        super().__init__(dialer, url)
        self._payload = payload
        self._handle_request = handle_request
        timers.call_later(INQUIRY_TIMEOUT_SECONDS, self.close)

    def handle_open(self) -> None:
        assert self._connection is not None
        self._connection.send(encode_frame(Inquiry(PROTOCOL_VERSION, self._payload)))

    def handle_data(self, data: bytes) -> None:
        if self._listener is None and data == MOVE_HERE_FRAME:
            self._handle_request(self)
            self.close()  # It has no effect once the connection has been taken over.
        else:
            super().handle_data(data)
