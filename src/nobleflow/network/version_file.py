"""A node's copy of the cluster version, by which a release that cannot read the node's data refuses to start."""

import logging
import zlib
from pathlib import Path

from nobleflow.network.errors import ConfigError
from nobleflow.network.files import replace_file
from nobleflow.protocol.versions import FIRST_VERSION, ClusterVersion

VERSION_FILE_NAME = "cluster-version"

logger = logging.getLogger(__name__)


def load_cluster_version(data_directory: Path) -> ClusterVersion:
    """Return the stored version, which stores each later rise, or raise ConfigError. Loading writes nothing."""
    path = data_directory / VERSION_FILE_NAME
    cluster_version = ClusterVersion(_read_version(path))
    if refusal := cluster_version.find_refusal():
        raise ConfigError(f"data_dir={data_directory} has {refusal}")

    def store_version() -> None:
        """It blocks, so that the file is durable before the process handles any data of the new version."""
        logger.info("cluster version raised", extra={"cluster_version": cluster_version.value})
        try:
            if cluster_version.value > _read_version(path):
                replace_file(path, _encode_version(cluster_version.value))
        except OSError as error:
            logger.warning("cluster version not saved", extra={"reason": str(error)})

    cluster_version.listeners[store_version] = None
    return cluster_version


def _read_version(path: Path) -> int:
    """A missing or damaged file counts as the first version. The next link to another node corrects that."""
    try:
        content = path.read_bytes()
        version = int(content.partition(b" ")[0])
    except (OSError, ValueError):
        return FIRST_VERSION
    return version if content == _encode_version(version) else FIRST_VERSION


def _encode_version(version: int) -> bytes:
    """A version spreads to all nodes and never falls, so a damaged digit must not pass as one."""
    return b"%d %08x\n" % (version, zlib.crc32(b"%d" % version))
