"""Runs `nobleflow worker` as a volunteer does, with its own configuration directory."""

import asyncio
import json

import pytest

from tests.support.integration.commands import NOBLEFLOW


class Volunteer:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self.process = process

    async def wait_for_event(self, name: str, **fields: object) -> dict:
        async with asyncio.timeout(120):
            while line := await self.process.stdout.readline():
                if (event := json.loads(line)).items() >= {"event": name, **fields}.items():
                    return event
        raise AssertionError(await self.process.stderr.read())


@pytest.fixture
async def start_volunteer(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    processes = []

    async def start(*arguments: object, back_end: tuple[str, ...] = ("--simulate",)) -> Volunteer:
        command = [*NOBLEFLOW, "worker", "--json", *back_end, *map(str, arguments)]
        pipe = asyncio.subprocess.PIPE
        processes.append(await asyncio.create_subprocess_exec(*command, stdout=pipe, stderr=pipe))
        return Volunteer(processes[-1])

    yield start
    for process in processes:
        if process.returncode is None:
            process.kill()
        await process.communicate()
