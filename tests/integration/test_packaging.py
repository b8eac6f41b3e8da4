"""An installed package works outside the checkout, with only its declared dependencies."""

import shutil
import sys
from pathlib import Path

import aiohttp
import pytest

from tests.integration.commands import run_program
from tests.integration.dev_process import run_dev

CHECKOUT = Path(__file__).parents[2]
UNTRACKED_NAMES = [".git", *(line.rstrip("/") for line in (CHECKOUT / ".gitignore").read_text().splitlines())]


@pytest.mark.timeout(600)
@pytest.mark.parametrize("source", ["wheel", "git_url"])
async def test_installed_package_runs_dev_and_chat(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, source: str
) -> None:
    monkeypatch.delenv("PYTHONPATH", raising=False)
    # A copy of the working tree, so that uncommitted changes are tested too.
    project = tmp_path / "project"
    shutil.copytree(CHECKOUT, project, symlinks=True, ignore=shutil.ignore_patterns(*UNTRACKED_NAMES))
    await run_program(sys.executable, "-m", "venv", "venv", cwd=tmp_path)
    pip, program = tmp_path / "venv/bin/pip", tmp_path / "venv/bin/nobleflow"
    if source == "wheel":
        await run_program(pip, "wheel", "--no-deps", project, cwd=tmp_path)
        requirement = str(next(tmp_path.glob("nobleflow-*.whl")))
    else:
        identity = ["-c", "user.name=test", "-c", "user.email=test@example.invalid", "-c", "commit.gpgsign=false"]
        for arguments in (["init"], ["add", "."], ["commit", "--message", "Copy the project"]):
            await run_program("git", *identity, *arguments, cwd=project)
        requirement = f"git+{project.as_uri()}"
    constraints = CHECKOUT / "requirements.lock"
    await run_program(pip, "install", "--no-compile", "--constraint", constraints, requirement, timeout_seconds=500)
    shutil.rmtree(project)

    async with run_dev([str(program)], tmp_path, "--workers", "1") as dev:
        chat = await run_program(program, "chat", "--max-tokens", "20", "--ignore-eos", "Hello", cwd=tmp_path)
        for path in ("/", "/static/nobleflow.js"):
            async with aiohttp.request("GET", dev.read_cluster_file()["routers"][0]["url"] + path) as response:
                assert response.status == 200, path

    assert len(chat.stdout.split()) >= 5
    assert "bench" in (await run_program(program, "--help")).stdout
