"""Finds a model's file on this machine, or downloads it. Only its digest names a file, so a router chooses no path."""

import asyncio
import contextlib
import hashlib
import os
import shutil
import ssl
import time
import urllib.request
from collections.abc import Callable, Iterator
from http import HTTPStatus
from pathlib import Path
from typing import BinaryIO

import aiohttp
from yarl import URL

from nobleflow.network.addresses import is_loopback
from nobleflow.protocol.model_source import ModelSource
from nobleflow.worker.interface import BackEndUnavailableError, WorkerError
from nobleflow.worker.status import Downloading, Event

RETRY_SECONDS = 5.0
MAX_FORBIDDEN_RETRIES = 5
_PROGRESS_INTERVAL_SECONDS = 5.0
_RESERVED_DISK_BYTES = 1 << 30
_MAX_REDIRECT_COUNT = 10
_REDIRECT_STATUSES = (301, 302, 303, 307, 308)
_TRANSIENT_STATUSES = (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)


class ModelStore:
    def __init__(
        self,
        directory: Path,
        *,
        own_file: Path | None,
        allows_loopback: bool,
        ssl_context: ssl.SSLContext,
        print_event: Callable[[Event], None],
    ) -> None:
        """`directory` holds one model. `allows_loopback` permits http:// URLs of this machine, for a test cluster."""
        self._directory = directory
        self._own_file = own_file
        self._allows_loopback = allows_loopback
        self._ssl_context = ssl_context
        self._print_event = print_event
        self._verified_file: tuple[ModelSource, Path] | None = None
        self._forbidden_count = 0

    async def provide_file(self, source: ModelSource) -> Path:
        """Raise BackEndUnavailableError if another call may succeed. It continues the download."""
        if self._verified_file and self._verified_file[0] == source and self._verified_file[1].exists():
            return self._verified_file[1]
        file = await asyncio.to_thread(self._find_copy, source)
        if file is None and self._own_file:
            raise WorkerError(
                f"model_file={self._own_file} is missing, or does not have sha256={source.sha256[:16]}..."
            )
        try:
            file = file or await self._download_file(source)
        except (aiohttp.ClientError, TimeoutError) as error:
            await asyncio.sleep(RETRY_SECONDS)
            raise BackEndUnavailableError(f"the download of {source.url} failed: {error or 'timeout'}") from error
        except OSError as error:
            raise WorkerError(f"cannot write the model to {self._directory}: {error}") from error
        self._verified_file = source, file.absolute()
        return file.absolute()

    def _find_copy(self, source: ModelSource) -> Path | None:
        files = [self._own_file] if self._own_file else [self._get_file(source), *_list_other_programs_files(source)]
        return next((file for file in files if _has_content(file, source)), None)

    def _get_file(self, source: ModelSource) -> Path:
        return self._directory / f"{source.sha256}.gguf"

    async def _download_file(self, source: ModelSource) -> Path:
        file = self._get_file(source)
        partial_file = file.with_suffix(".partial")
        self._directory.mkdir(parents=True, exist_ok=True)
        for old_file in (*self._directory.glob("*.gguf"), *self._directory.glob("*.partial")):
            if old_file.stem != source.sha256:
                old_file.unlink()
        # Another worker may share the download. It writes the same bytes at the same offsets, and may rename the file.
        with open(partial_file, "r+b", opener=lambda path, flags: os.open(path, flags | os.O_CREAT, 0o644)) as output:
            if (offset := output.seek(0, os.SEEK_END)) < source.byte_count:
                if (needed := source.byte_count - offset + _RESERVED_DISK_BYTES) > shutil.disk_usage(file.parent).free:
                    raise WorkerError(f"the model needs {needed >> 20:,} MiB in {file.parent}; see --model-dir")
                while await self._fetch_bytes(source, output, partial_file):
                    pass
            is_partial = _is_same_file(output, partial_file)
        if is_partial:
            with contextlib.suppress(FileNotFoundError):
                partial_file.replace(file)
        if not await asyncio.to_thread(_has_content, file, source):
            file.unlink(missing_ok=True)
            if offset:  # A power loss may have damaged the earlier part.
                raise BackEndUnavailableError(f"the resumed download of {source.url} is damaged, and starts again")
            raise WorkerError(
                f"the file at {source.url} does not have sha256={source.sha256[:16]}...; tell the operator"
            )
        return file

    async def _fetch_bytes(self, source: ModelSource, output: BinaryIO, partial_file: Path) -> bool:
        """Return whether the host has sent only a part of the range, so that another request must follow."""
        timeout = aiohttp.ClientTimeout(sock_connect=30, sock_read=60)
        async with (
            aiohttp.ClientSession(timeout=timeout, auto_decompress=False) as session,
            await self._request_range(session, source.url, output.tell()) as response,
        ):
            if response.status != HTTPStatus.PARTIAL_CONTENT:
                output.seek(0)
            next_report_time, offset = 0.0, output.tell()
            while output.tell() < source.byte_count and (data := await response.content.readany()):
                if not _is_same_file(output, partial_file):
                    return False  # Another worker has completed it, and would take a write for a changed model.
                output.write(data[: source.byte_count - output.tell()])
                output.flush()
                if time.monotonic() >= next_report_time or output.tell() == source.byte_count:
                    next_report_time = time.monotonic() + _PROGRESS_INTERVAL_SECONDS
                    self._print_event(Downloading(source.url, output.tell(), source.byte_count))
            if output.tell() < source.byte_count and response.content_length is None:
                raise aiohttp.ClientPayloadError("the response has no length, and ended early")
            has_more = response.headers.get("Content-Range", "").endswith((f"/{source.byte_count}", "/*"))
            return has_more and offset < output.tell() < source.byte_count

    async def _request_range(
        self, session: aiohttp.ClientSession, first_url: str, offset: int
    ) -> aiohttp.ClientResponse:
        """A router must not make the worker send requests to the plaintext services of its network."""
        url, location = URL(), first_url
        for redirect_count in range(_MAX_REDIRECT_COUNT):
            try:
                url = url.join(URL(location, encoded=True))
            except ValueError as error:
                raise WorkerError(f"the model's url={location!r} is invalid; tell the operator") from error
            if url.scheme != "https" and not (self._allows_loopback and is_loopback(url.host or "")):
                raise WorkerError(f"the model's url={str(url)!r} is not https; tell the operator")
            headers = {"Range": f"bytes={offset}-", "Accept-Encoding": "identity"}
            response = await session.get(
                url, headers=headers, allow_redirects=False, ssl=self._ssl_context, proxy=_find_proxy(url)
            )
            if response.status in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT):
                self._forbidden_count = 0
                return response
            response.close()
            if response.status >= HTTPStatus.INTERNAL_SERVER_ERROR or response.status in _TRANSIENT_STATUSES:
                response.raise_for_status()
            if response.status == HTTPStatus.FORBIDDEN and redirect_count:  # The next redirect has a new signature.
                self._forbidden_count += 1
                if self._forbidden_count <= MAX_FORBIDDEN_RETRIES:
                    response.raise_for_status()
            if response.status not in _REDIRECT_STATUSES:
                break
            location = response.headers.get("Location", "")
        raise WorkerError(f"{first_url} answered with status {response.status}; get the file, and give --model-file")


def _is_same_file(output: BinaryIO, path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return os.path.samestat(os.fstat(output.fileno()), path.stat())
    return False


def _find_proxy(url: URL) -> str | None:
    """aiohttp's `trust_env` would also send the logins in ~/.netrc, to a host that the router chooses."""
    return None if urllib.request.proxy_bypass(url.host or "") else urllib.request.getproxies().get(url.scheme)


def _list_other_programs_files(source: ModelSource) -> Iterator[Path]:
    """Those of Hugging Face's libraries, Ollama and LM Studio, in their default directories."""
    home = Path(os.path.expanduser("~"))
    with contextlib.suppress(OSError):
        yield from Path(os.environ.get("HF_HOME", home / ".cache/huggingface")).glob(f"hub/*/blobs/{source.sha256}")
        yield Path(os.environ.get("OLLAMA_MODELS", home / ".ollama/models"), "blobs", f"sha256-{source.sha256}")
        yield from home.glob(".lmstudio/models/*/*/*.gguf")


def _has_content(file: Path, source: ModelSource) -> bool:
    with contextlib.suppress(OSError):
        if file.stat().st_size == source.byte_count:
            with file.open("rb") as content:
                return hashlib.file_digest(content, "sha256").hexdigest() == source.sha256
    return False
