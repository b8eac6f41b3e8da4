"""Confirmed tokens survive a change of `processes` and damage to the disks."""

import asyncio
import shutil
import signal
from collections import Counter

from audit.commands import NOBLEFLOW, run_command
from audit.records import Reading
from audit.safety_checker import list_token_ids
from audit.scenarios.testbed import LEDGER_ADDRESS, ROUTER_URLS, Testbed, build_body, describe_outcome, is_complete

SEGMENT_SECONDS = 30


async def write_answers(testbed: Testbed, api_key: str, count: int) -> list[Reading]:
    readings = []
    for start in range(0, count, 6):
        bodies = [build_body(40, f"Question {index}") for index in range(start, start + 6)]
        readings += await asyncio.gather(*(testbed.read_new_stream(api_key, body) for body in bodies))
    return [reading for reading in readings if reading.receipt]


async def expect_readable(testbed: Testbed, api_key: str, readings: list[Reading], router_urls: list[str]) -> None:
    failures = []
    for reading in readings:
        for url in router_urls:
            again = await testbed.resume_stream(api_key, reading.receipt, url)
            if (list_token_ids(again), again.end) != (list_token_ids(reading), reading.end):
                failures.append(describe_outcome(again))
        if len(failures) > 5:
            break
    testbed.expect(f"{len(readings)} answers read back whole", readings and not failures, failures=failures)


async def check_changing_processes(testbed: Testbed) -> None:
    await testbed.start_agents(4, "--decode-tokens-per-second", 200)
    api_key = await testbed.create_wallet("user")
    ended, suspended = [], []
    for process_count in (3, 1, 2):
        for index in range(3):
            exit_code = await testbed.stop_process(f"router-{index}")
            await testbed.start_router(index, process_count)
            await testbed.wait_for_health()
            testbed.expect(f"router-{index} drains for {process_count=}", exit_code == 0)
        if ended:
            await expect_readable(testbed, api_key, ended, ROUTER_URLS)
        resumed = [await testbed.resume_stream(api_key, reading.receipt) for reading in suspended]
        testbed.expect(
            "open streams resume", all(is_complete(r, 300) for r in resumed), ends=[*map(describe_outcome, resumed)]
        )
        ended += resumed + await write_answers(testbed, api_key, 36)
        if process_count != 2:
            suspended = [
                await testbed.read_new_stream(api_key, build_body(300), close_after_tokens=3) for _ in range(8)
            ]
    charge = await testbed.wait_for_charge("user")
    testbed.expect("all settle", charge == (sum(reading.get_next_offset() for reading in ended), 0), charge=charge)


def damage_archives(testbed: Testbed, router_index: int) -> int:
    """Invert every 97th byte of the first half of each archive, after its header. Return the number of files."""
    paths = list((testbed.directory / f"router-{router_index}").rglob("*.archive"))
    for path in paths:
        with path.open("r+b") as file:
            content = bytearray(file.read())
            for offset in range(40, len(content) // 2, 97):
                content[offset] ^= 0xFF
            file.seek(0)
            file.write(content)
    return len(paths)


async def check_damaged_archives(testbed: Testbed) -> None:
    """Damage all three copies in turn. No read happens in between, so only the scrubber can repair them."""
    await testbed.start_agents(3, "--decode-tokens-per-second", 200)
    api_key = await testbed.create_wallet("user")
    readings = await write_answers(testbed, api_key, 150)
    await asyncio.sleep(SEGMENT_SECONDS + 5)
    testbed.expect("a running router's archives are damaged", damage_archives(testbed, 0))
    await asyncio.sleep(70)
    for index in (1, 2):
        await testbed.stop_process(f"router-{index}", signal.SIGKILL)
        damage_archives(testbed, index)
    for index in (1, 2):
        await testbed.start_router(index)
    await testbed.wait_for_health()
    await testbed.stop_process("router-0", signal.SIGKILL)
    await expect_readable(testbed, api_key, readings, ROUTER_URLS[1:])


async def check_damaged_small_files(testbed: Testbed) -> None:
    await testbed.start_agents(2, "--decode-tokens-per-second", 200)
    api_key = await testbed.create_wallet("user")
    readings = await write_answers(testbed, api_key, 12)
    for content in (b"\xff\xfe\x00\x81", b"", b"\0" * 9):
        await testbed.stop_process("router-2", signal.SIGKILL)
        paths = [path for path in (testbed.directory / "router-2").rglob("*") if path.is_file()]
        for path in paths:
            if path.suffix not in (".log", ".archive"):
                path.write_bytes(content)
        await testbed.start_router(2)
        await testbed.wait_for_health()
        await expect_readable(testbed, api_key, readings, ROUTER_URLS[2:])


async def check_slow_pipe(testbed: Testbed) -> None:
    await testbed.start_agents(3, "--decode-tokens-per-second", 900)
    readings = await write_answers(testbed, await testbed.create_wallet("user"), 600)
    options = ["--ledger-addresses", LEDGER_ADDRESS, "--secrets-file", testbed.secrets_file]
    script = 'PYTHONUNBUFFERED=1 "$@" | (sleep 4; dd bs=700 status=none) | grep -o nf_ | wc -l'
    output = await run_command(
        "bash", "-c", script, "-", *NOBLEFLOW, "receipt", "list", "--json", "--limit", 5000, *options
    )
    testbed.expect("the list is complete", int(output) == len(readings) > 400, listed=int(output), count=len(readings))


async def check_empty_disk_after_fewer_processes(testbed: Testbed) -> None:
    """All routers crash while surplus processes have open streams, and one returns without their directory."""

    async def restart_routers(process_count: int, erased_name: str = "") -> None:
        await asyncio.gather(*(testbed.stop_process(f"router-{index}", signal.SIGKILL) for index in range(3)))
        if erased_name:
            shutil.rmtree(testbed.directory / erased_name)
        await asyncio.gather(*(testbed.start_router(index, process_count) for index in range(3)))

    await restart_routers(2)
    await testbed.wait_for_health()
    await testbed.start_agents(4)
    api_key = await testbed.create_wallet("user")
    unread = [await testbed.read_new_stream(api_key, build_body(200), close_after_tokens=3) for _ in range(12)]
    await restart_routers(1)
    await testbed.wait_for_health()
    await restart_routers(1, "router-2")
    await asyncio.sleep(45)
    exit_code, output = await testbed.run_cli("status")
    testbed.expect("the cluster recovers", exit_code == 0, output=output if exit_code else "")
    readings = await asyncio.gather(*(testbed.resume_stream(api_key, reading.receipt) for reading in unread))
    outcomes = Counter(map(describe_outcome, readings))
    testbed.expect("every stream completes", all(is_complete(reading, 200) for reading in readings), outcomes=outcomes)
