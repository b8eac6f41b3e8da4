"""The last step of every API before it asks for a new stream."""

import asyncio
from functools import partial

from nobleflow.api.moderation.prompt_text import render_prompt
from nobleflow.api.routing import Request
from nobleflow.protocol.diagnosis import convert_to_milliseconds
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.keys import KeyAccount
from nobleflow.protocol.streams import NewStream

_WALLET_TIMEOUT_SECONDS = 0.5
"""After it the prompt is moderated anyway, because admission checks the wallet again."""


async def screen_request(request: Request, new_stream: NewStream) -> None:
    """Have the complete prompt moderated, or raise RequestError. Record in `request` how long it has taken."""
    loop, context = request.connection.loop, request.context
    parsed_at = loop.time()
    request.upload_ms = convert_to_milliseconds(parsed_at - request.received_at)
    if moderator := context.moderator:
        await _check_wallet(request, new_stream)
        limiter, wallet_id, prompt = context.body_limiter, new_stream.wallet_id, new_stream.generation_request
        vocabulary = moderator.get_vocabulary(new_stream.model)
        render_text = partial(render_prompt, vocabulary=vocabulary, max_bytes=context.max_request_bytes)
        # A long prompt takes memory and CPU time as a body does.
        with limiter.reserve_bytes(wallet_id, len(prompt)), request.deadline.suspend_timeout():
            try:
                await moderator.check_prompt(new_stream, await limiter.decode_body(wallet_id, render_text, prompt))
            except BaseException:  # That includes a caller who leaves before the verdict.
                context.stream_service.record_screening_refusal(wallet_id)
                raise
        request.moderation_ms = convert_to_milliseconds(loop.time() - parsed_at)


async def _check_wallet(request: Request, new_stream: NewStream) -> None:
    """An empty wallet, or a key over its limits, must not cause a call for each of its requests."""
    answer: asyncio.Future[tuple[RequestError | None, KeyAccount | None]] = asyncio.get_running_loop().create_future()
    request.context.stream_service.predict_refusal(new_stream, lambda *values: answer.set_result(values))
    if not answer.done():
        await asyncio.wait([answer], timeout=_WALLET_TIMEOUT_SECONDS)
    if answer.done():
        error, request.limited_key = answer.result()
        if error:
            raise error
