"""Converts the requests that journal formats 1 to 4 stored."""

from nobleflow.protocol.streams import ClosePolicy, KeyPolicy, NewStream


def convert_old_request(request: NewStream) -> None:
    """Set the policies from the fields that preceded them. A request of a later format is unchanged."""
    if request.key_policy is not KeyPolicy.NONE:
        return
    if attempt := request.old_transport_attempt:
        request.key_policy = KeyPolicy.GENERATED_FIRST if attempt == "first" else KeyPolicy.GENERATED_REPEAT
    # No retry finds a key that a router derived from the body. Up to format 3, only `cancels_on_close` marks one.
    elif request.idempotency_key is not None and not (request.old_is_key_derived or request.old_cancels_on_close):
        request.key_policy = KeyPolicy.APPLICATION
    if request.old_cancels_on_close:
        request.close_policy = ClosePolicy.CANCEL_UNTIL_CHARGEABLE if attempt else ClosePolicy.CANCEL
