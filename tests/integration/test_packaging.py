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


async def copy_project(project: Path) -> None:
    """Commit a copy of the working tree, so that uncommitted changes are tested too."""
    shutil.copytree(CHECKOUT, project, symlinks=True, ignore=shutil.ignore_patterns(*UNTRACKED_NAMES))
    identity = ["-c", "user.name=test", "-c", "user.email=test@example.invalid", "-c", "commit.gpgsign=false"]
    for arguments in (["init"], ["add", "."], ["commit", "--message", "Copy the project"]):
        await run_program("git", *identity, *arguments, cwd=project)


async def verify_commands(program: Path, working_directory: Path) -> None:
    working_directory.mkdir()
    async with run_dev([str(program)], working_directory, "--workers", "1") as dev:
        chat = await run_program(program, "chat", "--max-tokens", "20", "--ignore-eos", "Hello", cwd=working_directory)
        for path in ("/", "/static/nobleflow.js"):
            async with aiohttp.request("GET", dev.read_cluster_file()["routers"][0]["url"] + path) as response:
                assert response.status == 200, path
    assert len(chat.stdout.split()) >= 5
    assert "bench" in (await run_program(program, "--help")).stdout


@pytest.mark.timeout(900)
async def test_wheel_and_git_url_run_dev_and_chat(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("PYTHONPATH", raising=False)
    project, pip, program = tmp_path / "project", tmp_path / "venv/bin/pip", tmp_path / "venv/bin/nobleflow"
    await copy_project(project)
    await run_program(sys.executable, "-m", "venv", tmp_path / "venv")
    await run_program(pip, "wheel", "--no-deps", project, cwd=tmp_path)
    requirements = {"git_url": f"git+{project.as_uri()}", "wheel": next(tmp_path.glob("nobleflow-*.whl"))}

    for source, requirement in requirements.items():
        options = ["--no-compile", "--constraint", CHECKOUT / "requirements.lock"]
        await run_program(pip, "install", *options, requirement, timeout_seconds=600)
        shutil.rmtree(project, ignore_errors=True)
        await verify_commands(program, tmp_path / source)
        await run_program(pip, "uninstall", "--yes", "nobleflow")
