"""An installed package works outside the checkout, with only its declared dependencies."""

import shutil
import sys
from pathlib import Path

import aiohttp
import pytest

from tests.support.integration.commands import run_program
from tests.support.integration.dev_process import run_dev

CHECKOUT = Path(__file__).parents[2]
UNTRACKED_NAMES = [".git", *(line.rstrip("/") for line in (CHECKOUT / ".gitignore").read_text().splitlines())]
MAX_CLIENT_MEGABYTES = 17.3
MAX_WORKER_MEGABYTES = 43.4


async def copy_project(project: Path) -> None:
    """Commit a copy of the working tree, so that uncommitted changes are tested too."""
    shutil.copytree(CHECKOUT, project, symlinks=True, ignore=shutil.ignore_patterns(*UNTRACKED_NAMES))
    identity = ["-c", "user.name=test", "-c", "user.email=test@example.invalid", "-c", "commit.gpgsign=false"]
    for arguments in (["init"], ["add", "."], ["commit", "--message", "Copy the project"]):
        await run_program("git", *identity, *arguments, cwd=project)


def get_size_megabytes(directory: Path) -> float:
    """Without bytecode, whose size depends on the Python version."""
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file() and path.suffix != ".pyc") / 1e6


async def verify_missing_extra(program: Path, command: str, extra: str) -> None:
    result = await run_program(program, command, expected_code=2)
    assert result.stderr.endswith(f'pip install "nobleflow[{extra}]"\n')


async def verify_local_cluster(program: Path, working_directory: Path) -> None:
    async with run_dev([str(program)], working_directory, "--workers", "1") as dev:
        chat = await run_program(program, "chat", "--max-tokens", "20", "--ignore-eos", "Hello", cwd=working_directory)
        for path in ("/", "/static/nobleflow.js"):
            async with aiohttp.request("GET", dev.read_cluster_file()["routers"][0]["url"] + path) as response:
                assert response.status == 200, path
    assert len(chat.stdout.split()) >= 5


@pytest.mark.timeout(900)
@pytest.mark.parametrize("source", ["wheel", "git_url"])
async def test_each_extra_runs_its_commands_and_names_the_missing_extras(source, tmp_path, monkeypatch) -> None:
    monkeypatch.delenv("PYTHONPATH", raising=False)
    project, environment = tmp_path / "project", tmp_path / "venv"
    python, program = environment / "bin/python", environment / "bin/nobleflow"
    pip = [sys.executable, "-m", "pip", "--python", python]
    await copy_project(project)
    await run_program(sys.executable, "-m", "venv", "--without-pip", environment)
    url = f"git+file://localhost{project}"  # Older versions of pip require a host.
    if source == "wheel":
        await run_program(*pip, "wheel", "--no-deps", project, cwd=tmp_path)
        url = next(tmp_path.glob("nobleflow-*.whl")).as_uri()

    async def install(requirement: str, *options: str) -> None:
        constraint = ["--constraint", CHECKOUT / "requirements.lock"]
        await run_program(*pip, "install", *constraint, *options, requirement, timeout_seconds=600)

    await install(f"nobleflow @ {url}")
    await run_program(python, "-c", "from nobleflow.client import Client")
    assert get_size_megabytes(environment / "lib") < MAX_CLIENT_MEGABYTES
    await verify_missing_extra(program, "chat", "cli")
    await verify_missing_extra(program, "--help", "cli")

    await install(f"nobleflow[cli] @ {url}")
    for command in ("chat", "status", "secrets"):
        await run_program(program, command, "--help")
    assert 'Needs the "bench" extra' in (await run_program(program, "--help")).stdout
    await verify_missing_extra(program, "worker", "worker")

    await install(f"nobleflow[worker] @ {url}")
    await run_program(program, "worker", "--help")
    await run_program(python, "-c", "import nobleflow.worker.llama")
    assert get_size_megabytes(environment / "lib") < MAX_WORKER_MEGABYTES
    await verify_missing_extra(program, "dev", "router")

    # The command that the error message gives needs neither the source nor a published package.
    shutil.rmtree(project)
    await install("nobleflow[router]", "--no-compile")
    await verify_local_cluster(program, tmp_path)
    await verify_missing_extra(program, "bench", "bench")

    await install("nobleflow[bench,postgres]", "--no-compile")
    await run_program(python, "-c", "import nobleflow.bench.report.plot, nobleflow.ledger.node.supervisor")
    assert "Not installed" not in (await run_program(program, "--help")).stdout
    result = await run_program(program, "bench", CHECKOUT / "workloads/low-load.toml", expected_code=2)
    assert result.stderr.endswith("pip install ./tools/fastpath\n")
