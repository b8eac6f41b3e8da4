"""ENOSPC from a real ext4 file system under the journal."""

import contextlib
import os
from pathlib import Path

from nobleflow.localcluster import RouterNode
from tests.support.integration.probe import ENDLESS, ProbeFactory
from tests.support.waiting import wait_until


def fill_disk(router: RouterNode) -> Path:
    """Return a file that holds all free blocks. They are only allocated, so the sparse image does not grow."""
    path = router.disk.root_directory / "filler"
    with path.open("wb") as file:
        for size_bytes in (1 << 30, 1 << 20, 1 << 12):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size_bytes)
    return path


async def test_stream_survives_full_disks_and_routers_recover_when_space_returns(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=2, disk_faults=True)
    cluster = probe.cluster
    stream = await probe.start_stream(ENDLESS)

    async def restart_on_full_disk(router: RouterNode) -> Path:
        """A start allocates a new log file, so it meets the error at once."""
        await cluster.kill([router])
        filler = fill_disk(router)
        await cluster.restart(router)
        await wait_until(lambda: "No space left on device" in router.read_log(), 60)
        return filler

    fillers = [await restart_on_full_disk(cluster.routers[0])]
    await stream.wait_for_new_tokens()
    fillers.append(await restart_on_full_disk(cluster.routers[1]))
    for filler in fillers:
        filler.unlink()
    await cluster.wait_until_ready(cluster.routers)
    await stream.wait_for_new_tokens()
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)
