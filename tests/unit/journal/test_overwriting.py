"""An overwritten prompt leaves its record's checksum valid, wherever a crash stops the overwrite."""

import asyncio
from functools import partial
from random import Random
from zlib import crc32

import pytest

from nobleflow.journal.storage.file_storage import FileStorage
from nobleflow.journal.storage.interface import OverwriteFile, WriteFile
from nobleflow.journal.storage.overwriting import SECTOR_BYTES, build_overwrites, is_overwritten
from nobleflow.protocol.streams import NewStream
from nobleflow.streams.records import Intent, Open, encode_records, find_prompts
from tests.support.simulation.memory_storage import MemoryDisk


@pytest.mark.parametrize("size_bytes", [31, 100, SECTOR_BYTES, 3 * SECTOR_BYTES + 5])
def test_interrupted_overwrite_keeps_the_checksum_and_is_recognized(size_bytes):
    random = Random(size_bytes)
    original = bytes(random.choices(b"abcdefghijklmnopqrstuvwxyz", k=10 * SECTOR_BYTES))
    for start in range(SECTOR_BYTES):
        spans = [range(start, start + size_bytes), range(start + size_bytes + 9, start + 2 * size_bytes + 9)]
        disk, overwrite = MemoryDisk(), OverwriteFile("file", partial(build_overwrites, spans=spans))
        data = disk.files["file"] = bytearray(original)

        disk.interrupt_overwrite(overwrite, random)
        assert crc32(data) == crc32(original)
        for span in (slice(span.start, span.stop) for span in spans):
            assert is_overwritten(data[span]) == (data[span] != original[span])

        disk.run_operation(overwrite)
        assert crc32(data) == crc32(original)
        assert not any(original[index : index + 5] == data[index : index + 5] for span in spans for index in span[:-4])
        for kept in (slice(start), slice(spans[0].stop, spans[1].start), slice(spans[1].stop, None)):
            assert data[kept] == original[kept]
        assert not list(overwrite.build_writes(partial(disk.read_file, "file")))


async def test_overwrite_changes_a_real_file_and_neither_creates_one_nor_ends_its_batch(tmp_path):
    def fail_read(read_bytes):
        raise OSError("unreadable")

    storage, completion = FileStorage(tmp_path), asyncio.get_running_loop().create_future()
    storage.start(asyncio.get_running_loop(), completion.set_result)
    original, build_writes = b"head " + b"prompt " * 200 + b"tail", partial(build_overwrites, spans=[range(5, 1405)])
    overwrites = [OverwriteFile("file", fail_read), *(OverwriteFile(name, build_writes) for name in ("absent", "file"))]
    storage.submit_operations("archive", [WriteFile("file", 0, original), *overwrites])
    result = await completion
    storage.close()

    data = (tmp_path / "file").read_bytes()
    assert (result.error, result.contents) == (None, (None, b"", b"")) and not (tmp_path / "absent").exists()
    assert b"prompt" not in data and crc32(data) == crc32(original) and data[:5] + data[1405:] == b"head tail"


def test_each_prompt_is_found_in_its_own_record():
    prompt = b"\x81\xa8messages\x91 the same prompt"
    request = NewStream(
        wallet_id="wallet",
        key_id="key",
        model="model",
        generation_request=prompt,
        prompt_token_estimate=1,
        max_tokens=1,
        attributes=prompt,
    )
    payload = encode_records(
        [Open(3, "first", 0, request), Intent(9, "third", "wallet"), Open(4, "second", 0, request)]
    )
    first_offset, second_offset = payload.index(prompt), payload.index(prompt, payload.index(b"second"))

    assert list(find_prompts(payload)) == [
        (3, range(first_offset, first_offset + len(prompt))),
        (4, range(second_offset, second_offset + len(prompt))),
    ]
