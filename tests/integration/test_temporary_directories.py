"""Servers need no temporary directory, so a full or read-only one stops nothing."""

from pathlib import Path

import psutil

from tests.support.integration.probe import ProbeFactory, build_done
from tests.support.waiting import wait_until


async def restart_with_private_dev_shm(cluster, mount_options):
    script = f'mount -t tmpfs -o {mount_options} tmpfs /dev/shm && TMPDIR=/dev/shm exec "$@"'
    for node in (*cluster.ledger_nodes, *cluster.routers):
        node.command[:0] = ["unshare", "--mount", "sh", "-c", script, "sh"]
        await cluster.restart(node)
    await cluster.wait_until_ready()


async def verify_new_stream(probe):
    await probe.cluster.add_worker()
    stream = probe.create_stream(20)

    assert await stream.wait_for_end() == build_done(20)
    await probe.verify_streams(stream)


async def test_cluster_with_tls_starts_with_a_read_only_dev_shm(start_probe: ProbeFactory):
    probe = await start_probe(worker_count=0, tls=True)

    await restart_with_private_dev_shm(probe.cluster, "ro")

    await verify_new_stream(probe)


async def test_cluster_with_tls_reconnects_with_a_full_dev_shm(start_probe: ProbeFactory):
    probe = await start_probe(worker_count=0, tls=True)
    cluster, router = probe.cluster, probe.cluster.routers[0]
    await restart_with_private_dev_shm(cluster, "size=64k")
    for node in (*cluster.ledger_nodes, *cluster.routers):
        directory = f"/proc/{node.pid}/root/dev/shm"
        Path(directory, "file").write_bytes(bytes(psutil.disk_usage(directory).free))

    psutil.Process(router.pid).children()[0].kill()
    await wait_until(router.pop_unplanned_exits)
    await cluster.restart(cluster.ledger_nodes[0])
    await cluster.wait_until_ready()

    await verify_new_stream(probe)
