"""A proxy behind which a caller never gets its receipt."""

import asyncio
from contextlib import asynccontextmanager, suppress
from urllib.parse import urlsplit


@asynccontextmanager
async def start_discarding_proxy(cluster, *, discards_reports=False):
    """Yield the URL of a proxy that discards the responses of new streams, and optionally all other requests."""
    router_url = urlsplit(cluster.router_urls[0])

    async def copy_bytes(reader, writer, is_discarded=False):
        with suppress(ConnectionError):
            while data := await reader.read(65536):
                writer.write(b"" if is_discarded else data)
        writer.close()

    async def relay_connection(client_reader, client_writer):
        router_reader, router_writer = await asyncio.open_connection(router_url.hostname, router_url.port)
        router_writer.write(request_line := await client_reader.readline())
        is_call = b"/chat/completions" in request_line or request_line.startswith(b"POST /v1/streams ")
        await asyncio.gather(
            copy_bytes(client_reader, router_writer, discards_reports and not is_call),
            copy_bytes(router_reader, client_writer, is_call),
        )

    async with await asyncio.start_server(relay_connection, "127.0.0.1", 0) as proxy:
        yield f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
