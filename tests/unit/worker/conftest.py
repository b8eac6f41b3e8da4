from contextlib import aclosing

import pytest

from nobleflow.worker.llama_client import LlamaClient
from tests.unit.worker.fake_llama_server import FakeLlamaServer


@pytest.fixture
async def server(tmp_path):
    (tmp_path / "model.gguf").write_bytes(b"weights")
    server = FakeLlamaServer(tmp_path / "model.gguf")
    async with server.http_server:
        yield server


@pytest.fixture
async def client(server):
    async with aclosing(LlamaClient(str(server.http_server.make_url("")))) as client:
        yield client
