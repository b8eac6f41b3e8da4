"""Messages from or to many connections, in order and without an object for each."""

from collections.abc import Callable
from struct import Struct

import numpy as np

from nobleflow.dataplane.kernels import Bytes, Integers, compile_allocating_helper

MESSAGE_HEADER = Struct("qq")
"""The handle of a message's connection or worker, and its size."""
_HANDLE = Struct("q")


class MessageQueue:
    def __init__(self, request_flush: Callable[[], None] = lambda: None) -> None:
        self._request_flush = request_flush
        self._headers, self._data = bytearray(), bytearray()

    def __len__(self) -> int:
        return len(self._headers) // MESSAGE_HEADER.size

    def may_have_message(self, handle: int) -> bool:
        """The search is over bytes, which creates no integers, so it can also match across two fields."""
        return _HANDLE.pack(handle) in self._headers

    def add_message(self, handle: int, data: bytes) -> None:
        if not self._headers:
            self._request_flush()
        self._headers += MESSAGE_HEADER.pack(handle, len(data))
        self._data += data

    def add_messages(self, headers: bytearray, data: bytearray) -> None:
        """Take ownership of both. The messages are consecutive parts of `data`."""
        if self._headers:
            self._headers += headers
            self._data += data
        else:
            self._headers, self._data = headers, data
            self._request_flush()

    def take_messages(self) -> tuple[bytearray, bytearray]:
        messages = self._headers, self._data
        self._headers, self._data = bytearray(), bytearray()
        return messages


@compile_allocating_helper
def view_messages(headers: bytearray, data: bytearray) -> tuple[Integers, Integers, Bytes]:
    """Return the handles, the sizes and the bytes."""
    fields = np.frombuffer(headers, np.int64)
    return fields[::2], fields[1::2], np.frombuffer(data, np.uint8)
