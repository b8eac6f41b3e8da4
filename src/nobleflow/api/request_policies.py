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


def is_resumable(request: Request) -> bool:
    """Return whether the client declares that it resumes on another router, so that a drain need not wait for it."""
    return request.head.headers.get("nobleflow-resumable") == "true"


def choose_openai_close_policy(request: Request, new_stream: NewStream) -> ClosePolicy:
    """The application never sees a generated key, so it cannot return with one."""
    # An application may also mark the first use of its own key. Only a transport sends both headers.
    is_marked_first_use = new_stream.key_policy is KeyPolicy.GENERATED_FIRST and not is_resumable(request)
    if new_stream.is_background or new_stream.key_policy is KeyPolicy.APPLICATION or is_marked_first_use:
        return ClosePolicy.PAUSE
    return ClosePolicy.CANCEL if new_stream.key_policy is KeyPolicy.NONE else ClosePolicy.CANCEL_UNTIL_CHARGEABLE
