"""A worker finds or downloads its model, and a router's entry cannot make it do anything else."""

import asyncio
import hashlib
import os
import ssl
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from nobleflow.protocol.model_source import ModelSource, select_server_options
from nobleflow.protocol.worker import ServedModel
from nobleflow.worker.interface import UNVERIFIED_FINGERPRINT, BackEndUnavailableError, WorkerError
from nobleflow.worker.llama_managed import ManagedBackEnd
from nobleflow.worker.model_files import MAX_FORBIDDEN_RETRIES, ModelStore
from tests.support.waiting import wait_until

CONTENT = bytes(range(256)) * 100
DIGEST = hashlib.sha256(CONTENT).hexdigest()


@pytest.fixture(autouse=True)
def isolate_home(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.delenv("HF_HOME", raising=False)
    monkeypatch.delenv("OLLAMA_MODELS", raising=False)
    monkeypatch.setattr("nobleflow.worker.model_files.RETRY_SECONDS", 0)
    monkeypatch.setattr("nobleflow.worker.model_files._RESERVED_DISK_BYTES", 0)


@pytest.fixture
async def host(tmp_path):
    """It redirects to `location`. Its first answer is cut after `cut_count` bytes, if that is set."""

    async def send_file(request):
        offset = int(request.headers["Range"].removeprefix("bytes=").rstrip("-"))
        host.offsets.append(offset)
        host.authorization = request.headers.get("Authorization")
        if len(host.offsets) == 1:
            await host.before_answer()
        if host.cut_count and len(host.offsets) == 1:
            if not host.has_length:
                request.transport.write(b"HTTP/1.1 200 OK\r\n\r\n" + CONTENT[: host.cut_count])
                request.transport.close()
                return web.Response()
            response = web.StreamResponse(headers={"Content-Length": str(len(CONTENT))})
            await response.prepare(request)
            await response.write(CONTENT[: host.cut_count])
            await wait_until(lambda: host.events)
            request.transport.close()
            return response
        if host.part_bytes:
            part = CONTENT[offset : offset + host.part_bytes]
            content_range = f"bytes {offset}-{offset + len(part) - 1}/{len(CONTENT)}"
            return web.Response(body=part, status=206, headers={"Content-Range": content_range})
        return web.Response(body=host.content[offset * (host.status == 206) :], status=host.status)

    async def redirect(request):
        return web.Response(status=302, headers={"Location": host.location})

    application = web.Application()
    application.add_routes([web.get("/model", redirect), web.get("/file", send_file)])
    async with TestServer(application) as server:
        host = SimpleNamespace(location="/file", content=CONTENT, status=206, cut_count=0, offsets=[], events=[])
        host.before_answer, host.has_length, host.part_bytes = lambda: asyncio.sleep(0), True, 0
        host.source = ModelSource(str(server.make_url("/model")), DIGEST, len(CONTENT))
        host.create_store = lambda own_file=None, allows_loopback=True: ModelStore(
            tmp_path / "models",
            own_file=own_file,
            allows_loopback=allows_loopback,
            ssl_context=ssl.create_default_context(),
            print_event=host.events.append,
        )
        yield host


@pytest.mark.parametrize(("status", "has_length"), [(206, True), (200, True), (206, False)])
async def test_cut_download_continues_in_the_next_run_and_replaces_the_previous_model(
    host, tmp_path, status, has_length
):
    host.cut_count, host.status, host.has_length = 100, status, has_length
    (tmp_path / "models").mkdir()
    (tmp_path / "models" / f"{'0' * 64}.gguf").write_bytes(b"previous")
    with pytest.raises(BackEndUnavailableError):
        await host.create_store().provide_file(host.source)

    for _ in range(2):
        file = await host.create_store().provide_file(host.source)

    assert (file.read_bytes(), host.offsets, list(file.parent.iterdir())) == (CONTENT, [0, 100], [file])


async def test_damaged_partial_file_is_downloaded_again(host, tmp_path):
    (tmp_path / "models").mkdir()
    (tmp_path / "models" / f"{DIGEST}.partial").write_bytes(bytes(100))
    with pytest.raises(BackEndUnavailableError, match="starts again"):
        await host.create_store().provide_file(host.source)
    assert ((await host.create_store().provide_file(host.source)).read_bytes(), host.offsets) == (CONTENT, [100, 0])
    assert host.events[-1].received_byte_count == len(CONTENT)


async def test_download_continues_after_a_shorter_range(host):
    host.part_bytes = 10_000
    file = await host.create_store().provide_file(host.source)
    assert (file.read_bytes(), host.offsets) == (CONTENT, [0, 10_000, 20_000])


@pytest.mark.parametrize("status", [403, 408])
async def test_download_is_repeated_after_a_transient_refusal(host, status):
    store = host.create_store()
    host.status = status
    for _ in range(MAX_FORBIDDEN_RETRIES):
        with pytest.raises(BackEndUnavailableError):
            await store.provide_file(host.source)
    with pytest.raises(WorkerError) as error:
        await store.provide_file(host.source)
    assert isinstance(error.value, BackEndUnavailableError) == (status == 408)
    host.status = 206
    assert (await store.provide_file(host.source)).read_bytes() == CONTENT


async def test_worker_asks_for_the_entry_again_after_a_failed_download(host):
    back_end = ManagedBackEnd("", "m", host.create_store(), slot_count=1, cache_byte_count=0, print_event=print)
    host.status = 503
    with pytest.raises(BackEndUnavailableError, match="not loaded yet"):
        await back_end.adapt_generator([ServedModel("m", "fingerprint", 100, None, host.source)])
    with pytest.raises(BackEndUnavailableError, match="download"):
        await back_end.create_generator()
    assert (await back_end.create_generator()).profile.model_fingerprint == UNVERIFIED_FINGERPRINT


async def test_slower_download_does_not_write_to_the_completed_file(host):
    async def complete_download():
        os.utime(await host.create_store().provide_file(host.source), (1, 1))

    host.before_answer = complete_download
    assert (await host.create_store().provide_file(host.source)).stat().st_mtime == 1


async def test_download_sends_no_login_from_netrc(host, tmp_path, monkeypatch):
    (tmp_path / "netrc").write_text("default login alice password secret")
    monkeypatch.setenv("NETRC", str(tmp_path / "netrc"))
    await host.create_store().provide_file(host.source)
    assert host.authorization is None


async def test_worker_finishes_a_download_that_another_has_completed_meanwhile(host):
    host.before_answer = lambda: host.create_store().provide_file(host.source)
    file = await host.create_store().provide_file(host.source)
    assert (file.read_bytes(), host.offsets, list(file.parent.iterdir())) == (CONTENT, [0, 0], [file])


@pytest.mark.parametrize(
    "path",
    [
        f".cache/huggingface/hub/models--a--b/blobs/{DIGEST}",
        f".ollama/models/blobs/sha256-{DIGEST}",
        ".lmstudio/models/a/b/c.gguf",
    ],
    ids=["hugging_face", "ollama", "lm_studio"],
)
async def test_another_programs_copy_is_used_only_if_it_has_the_digest(host, tmp_path, path):
    file = tmp_path / path
    file.parent.mkdir(parents=True)
    file.write_bytes(CONTENT)
    assert (await host.create_store().provide_file(host.source), host.offsets) == (file, [])
    file.write_bytes(CONTENT[::-1])
    assert (await host.create_store().provide_file(host.source)).read_bytes() == CONTENT
    with pytest.raises(WorkerError, match="does not have sha256"):
        await host.create_store(own_file=file).provide_file(host.source)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"content": CONTENT[::-1] * 2}, "does not have sha256"),
        ({"status": 404}, "status 404"),
        ({"location": "file:///model.gguf"}, "is not https"),
        ({"location": "/model"}, "status 302"),
    ],
)
async def test_unusable_download_is_an_error_and_leaves_no_data(host, tmp_path, changes, message):
    vars(host).update(changes)
    with pytest.raises(WorkerError, match=message) as error:
        await host.create_store().provide_file(host.source)
    assert not isinstance(error.value, BackEndUnavailableError)
    assert not any(file.stat().st_size for file in (tmp_path / "models").iterdir())


async def test_remote_routers_cannot_name_a_local_service_or_fill_the_disk(host):
    with pytest.raises(WorkerError, match="is not https"):
        await host.create_store(allows_loopback=False).provide_file(host.source)
    with pytest.raises(WorkerError, match="--model-dir"):
        await host.create_store().provide_file(msgspec.structs.replace(host.source, byte_count=1 << 60))
    assert not host.offsets


def test_digest_cannot_be_a_path():
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert({"url": "https://a/b", "sha256": "../" + DIGEST[3:], "byte_count": 1}, ModelSource)


def test_only_options_that_change_prompts_or_the_model_are_exported():
    arguments = ["llama-server", "-m", "a.gguf", "-ctk", "q8_0", "--port", "1", "--no-jinja", "--rope_scale", "2"]
    assert select_server_options(arguments) == ("--cache-type-k", "q8_0", "--no-jinja", "--rope-scale", "2")


@pytest.mark.parametrize(
    "options",
    [
        ("--log-file", "a"),
        ("--host", "0.0.0.0"),
        ("--jinja", "--tools", "all"),
        ("--reasoning",),
        ("--chat-template", "a" * 140_000),
    ],
)
async def test_entry_with_another_option_is_refused(host, options):
    back_end = ManagedBackEnd("", "m", host.create_store(), slot_count=1, cache_byte_count=0, print_event=print)
    source = msgspec.structs.replace(host.source, server_options=options)
    with pytest.raises(WorkerError, match="the routers' server_options"):
        await back_end.adapt_generator([ServedModel("m", "fingerprint", 100, None, source)])
