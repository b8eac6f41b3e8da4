"""The last step of every API before it asks for a new stream."""

from nobleflow.api.routing import Request
from nobleflow.protocol.diagnosis import convert_to_milliseconds
from nobleflow.protocol.streams import NewStream


async def screen_request(request: Request, new_stream: NewStream) -> None:
    """Have the complete prompt moderated, or raise RequestError. Record in `request` how long it has taken."""
    loop, context = request.connection.loop, request.context
    parsed_at = loop.time()
    request.upload_ms = convert_to_milliseconds(parsed_at - request.received_at)
    if context.moderator:
        await context.moderator.check_prompt(new_stream, context.max_request_bytes)
        request.moderation_ms = convert_to_milliseconds(loop.time() - parsed_at)
