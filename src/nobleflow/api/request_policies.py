"""Decides, once for each request, what its idempotency key and its close mean to its stream."""

from nobleflow.api.routing import Request
from nobleflow.api.sinks import ATTEMPT_HEADER
from nobleflow.protocol.streams import ClosePolicy, KeyPolicy, NewStream


def choose_key_policy(request: Request) -> KeyPolicy:
    headers = request.head.headers
    if "idempotency-key" not in headers:
        return KeyPolicy.NONE
    if ATTEMPT_HEADER not in headers:
        return KeyPolicy.APPLICATION
    return KeyPolicy.GENERATED_FIRST if headers[ATTEMPT_HEADER] == "0" else KeyPolicy.GENERATED_REPEAT


def choose_openai_close_policy(new_stream: NewStream) -> ClosePolicy:
    """The application never sees a generated key, so it cannot return with one."""
    if new_stream.is_background or new_stream.key_policy is KeyPolicy.APPLICATION:
        return ClosePolicy.PAUSE
    return ClosePolicy.CANCEL if new_stream.key_policy is KeyPolicy.NONE else ClosePolicy.CANCEL_UNTIL_CHARGEABLE
