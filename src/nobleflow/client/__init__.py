"""The Python client. It resumes an answer on any router by itself, with no token repeated or skipped."""

from nobleflow.client.async_client import AsyncClient
from nobleflow.client.errors import ApiError, ClusterUnreachableError, NobleflowError, StreamInterruptedError
from nobleflow.client.stream import AsyncStream
from nobleflow.client.sync_client import Client, Stream
from nobleflow.protocol.client_api import Assignment, Done, Receipt, Tokens, Wallet

__all__ = [
    "ApiError",
    "Assignment",
    "AsyncClient",
    "AsyncStream",
    "Client",
    "ClusterUnreachableError",
    "Done",
    "NobleflowError",
    "Receipt",
    "Stream",
    "StreamInterruptedError",
    "Tokens",
    "Wallet",
]
