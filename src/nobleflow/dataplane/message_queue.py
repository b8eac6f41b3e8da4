"""Messages from or to many connections, in order and without an object for each."""

from array import array
from collections.abc import Callable

import numpy as np

from nobleflow.dataplane.kernels import Bytes, Integers


class MessageQueue:
    def __init__(self, request_flush: Callable[[], None] = lambda: None) -> None:
        self._request_flush = request_flush
        self._handles, self._sizes, self._data = array("q"), array("q"), bytearray()

    def __len__(self) -> int:
        return len(self._handles)

    def may_have_message(self, handle: int) -> bool:
        """The search is over bytes, which creates no integers, so it can also match across two handles."""
        return array("q", [handle]).tobytes() in self._handles.tobytes()

    def add_message(self, handle: int, data: bytes) -> None:
        if not self._handles:
            self._request_flush()
        self._handles.append(handle)
        self._sizes.append(len(data))
        self._data += data

    def add_messages(self, handles: Integers, sizes: Integers, data: Bytes) -> None:
        """The messages are consecutive parts of `data`."""
        if not self._handles:
            self._request_flush()
        self._handles.frombytes(handles.tobytes())
        self._sizes.frombytes(sizes.tobytes())
        self._data += data.data

    def take_messages(self) -> tuple[Integers, Integers, Bytes]:
        handles, sizes, data = self._handles, self._sizes, self._data
        self._handles, self._sizes, self._data = array("q"), array("q"), bytearray()
        return np.frombuffer(handles, np.int64), np.frombuffer(sizes, np.int64), np.frombuffer(data, np.uint8)
