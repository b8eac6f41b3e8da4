import shutil

import pytest

from nobleflow.journal.consensus.boots import has_new_disk
from nobleflow.journal.storage.disk_id import DISK_ID_NAME, create_boot_id


def test_only_an_emptied_directory_is_a_new_disk(tmp_path):
    directory = tmp_path / "journal"
    first_boot_id, second_boot_id = create_boot_id(directory), create_boot_id(directory)
    assert second_boot_id != first_boot_id and not has_new_disk(second_boot_id, first_boot_id)
    shutil.rmtree(directory)
    assert has_new_disk(create_boot_id(directory), first_boot_id)


@pytest.mark.parametrize("file_name", ["catalog", DISK_ID_NAME], ids=["format 3", "damaged id"])
def test_directory_with_data_and_no_readable_id_is_not_a_new_disk(tmp_path, file_name):
    (tmp_path / file_name).write_bytes(b"data" * 8)
    assert not has_new_disk(create_boot_id(tmp_path), 1 << 62)
