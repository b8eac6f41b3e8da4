"""What connects the worker pools to the WebSocket endpoint."""

from typing import Protocol

from nobleflow.protocol.worker import ControlFrame, RouterFrame


class WorkerConnection(Protocol):
    """One authenticated connection. No method calls back into the pool."""

    max_slots: int
    """Of the worker's credential."""
    credential_id: str
    secret_id: str

    def send_frame(self, frame: RouterFrame) -> None:
        """Does nothing after `close`."""

    def set_urgent(self, is_urgent: bool) -> None:
        """The frames of an urgent connection are passed on as they arrive, and not at the next tick."""

    def close(self) -> None: ...


class WorkerListener(Protocol):
    worker_handle: int
    """Names the worker in the data plane; 0 until its Hello is accepted."""

    def receive_frame(self, frame: ControlFrame) -> None: ...

    def receive_report(self, data: bytes) -> None:
        """Queue a packed report for the data plane."""

    def handle_disconnect(self) -> None:
        """The connection is gone, for any reason. Idempotent."""
