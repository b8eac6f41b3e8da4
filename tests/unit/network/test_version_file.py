import pytest

from nobleflow.network.errors import ConfigError
from nobleflow.network.version_file import VERSION_FILE_NAME, load_cluster_version
from nobleflow.protocol.versions import FIRST_VERSION, SUPPORTED_VERSIONS

LATER_VERSION = SUPPORTED_VERSIONS.newest + 1


def test_stored_version_outside_the_range_is_refused(tmp_path):
    load_cluster_version(tmp_path).raise_to(LATER_VERSION)
    with pytest.raises(ConfigError, match=f"cluster_version={LATER_VERSION}, but .* versions {SUPPORTED_VERSIONS}"):
        load_cluster_version(tmp_path)


def test_no_flipped_bit_gives_another_version(tmp_path):
    load_cluster_version(tmp_path).raise_to(LATER_VERSION)
    content = (tmp_path / VERSION_FILE_NAME).read_bytes()
    for bit_index in range(8 * len(content)):
        (tmp_path / VERSION_FILE_NAME).write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        assert load_cluster_version(tmp_path).value == FIRST_VERSION
