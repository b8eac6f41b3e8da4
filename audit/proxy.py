"""HAProxy with deploy/haproxy.cfg. Only its addresses, its files and `maxconn` are replaced."""

import asyncio
import re
from pathlib import Path

from audit.certificates import issue_certificate
from audit.cluster import AUTHORITY_FILE, LOAD_HOST, REPOSITORY, STATE_DIRECTORY, Cluster

PROXY_URL = f"https://{LOAD_HOST}"


async def start_proxy(cluster: Cluster, output_directory: Path) -> asyncio.subprocess.Process:
    """The cluster has TLS and three routers. HAProxy runs in the load's network namespace."""
    _, certificate_file, _, key_file = await issue_certificate(STATE_DIRECTORY, LOAD_HOST)
    (public_file := STATE_DIRECTORY / "public.pem").write_text(certificate_file.read_text() + key_file.read_text())
    config = (REPOSITORY / "deploy/haproxy.cfg").read_text().replace("maxconn 100000", "maxconn 2000")
    config = config.replace("/etc/haproxy/public.pem", str(public_file))
    config = config.replace("/etc/nobleflow/ca.pem", str(AUTHORITY_FILE))
    config = re.sub(r"router-(\d)\.example\.com", lambda match: cluster.routers[int(match[1]) - 1].host, config)
    (config_file := output_directory / "haproxy.cfg").write_text(config)
    with (output_directory / "haproxy.log").open("ab") as log:
        return await asyncio.create_subprocess_exec("haproxy", "-db", "-f", config_file, stdout=log, stderr=log)
