"""Open bugs with a real llama-server. Each test asserts the promised behavior."""

from contextlib import suppress

import psutil
import pytest

from nobleflow.worker.llama_client import LlamaServerError
from tests.integration.llama.conftest import llama_server_program, model_file, start_server  # noqa: F401
from tests.unit.worker.llama_support import get_fingerprint


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="options-1: the server's API does not report RoPE")
async def test_options_1_hidden_server_with_other_rope_settings_is_refused(start_server, tmp_path, monkeypatch):  # noqa: F811
    server = await start_server()
    reference_fingerprint = await get_fingerprint(server.client, tmp_path, is_trusted=False)
    server.kill()
    server = await start_server("--rope-freq-base", 100, port=server.port)
    monkeypatch.setattr(psutil, "process_iter", list)

    with suppress(LlamaServerError):  # A refusal is correct too.
        assert await get_fingerprint(server.client, tmp_path, is_trusted=False) != reference_fingerprint
