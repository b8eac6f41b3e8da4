"""What connects the worker pools to the WebSocket endpoint."""

from typing import Protocol

from nobleflow.protocol.worker import ControlFrame, RouterFrame


class WorkerConnection(Protocol):
    """One authenticated connection. Neither method calls back into the pool."""

    def send_frame(self, frame: RouterFrame) -> None: ...

    def close(self) -> None: ...


class WorkerListener(Protocol):
    worker_handle: int
    """Names the worker in the data plane; 0 until its Hello is accepted."""

    def receive_frame(self, frame: ControlFrame) -> None: ...

    def receive_report(self, data: bytes) -> None:
        """Queue a packed report for the data plane."""

    def handle_disconnect(self) -> None:
        """The connection is gone, for any reason. Idempotent."""
