"""Reads the metadata of a GGUF model, and lists its files. The `gguf` package would add NumPy to every worker."""

import os
import re
import struct
from pathlib import Path
from typing import BinaryIO, NamedTuple

_NUMBER_FORMATS = {0: "B", 1: "b", 2: "H", 3: "h", 4: "I", 5: "i", 6: "f", 7: "?", 10: "Q", 11: "q", 12: "d"}
_STRING_TYPE, _ARRAY_TYPE = 8, 9
_FIRST_SHARD_NAME = re.compile(r"(.*)-00001-of-(\d{5})\.gguf")


class GgufHeader(NamedTuple):
    metadata: dict[str, float | str | None]
    """An array's value is None."""
    tensor_names: set[str]

    def get_model_count(self, key: str) -> int:
        """Return a hyperparameter of the model's architecture, or 0 if it is absent."""
        return int(self.metadata.get(f"{self.metadata.get('general.architecture')}.{key}") or 0)


def list_shards(model_file: Path) -> list[Path]:
    """llama.cpp derives the names of a split model's other files in the same way."""
    if not (match := _FIRST_SHARD_NAME.fullmatch(model_file.name)):
        return [model_file]
    stem, shard_count = match.groups()
    return [model_file.with_name(f"{stem}-{i:05}-of-{shard_count}.gguf") for i in range(1, int(shard_count) + 1)]


def read_header(model_file: Path) -> GgufHeader:
    """Raise OSError, or ValueError if the header is damaged."""
    with model_file.open("rb") as file:
        if file.read(4) != b"GGUF":
            return GgufHeader({}, set())
        try:
            _, tensor_count, entry_count = struct.unpack("<IQQ", file.read(20))
            metadata = {_read_string(file): _read_value(file, _read_type(file)) for _ in range(entry_count)}
            return GgufHeader(metadata, {_read_tensor_name(file) for _ in range(tensor_count)})
        except (struct.error, KeyError, MemoryError, OverflowError) as error:
            raise ValueError(f"{model_file} has an invalid GGUF header") from error


def _read_type(file: BinaryIO) -> int:
    return int(struct.unpack("<I", file.read(4))[0])


def _read_string(file: BinaryIO) -> str:
    return file.read(struct.unpack("<Q", file.read(8))[0]).decode(errors="replace")


def _read_tensor_name(file: BinaryIO) -> str:
    name, (dimension_count,) = _read_string(file), struct.unpack("<I", file.read(4))
    file.seek(8 * dimension_count + 4 + 8, os.SEEK_CUR)  # The shape, the type and the offset.
    return name


def _read_value(file: BinaryIO, value_type: int) -> float | str | None:
    if value_type == _STRING_TYPE:
        return _read_string(file)
    if value_type != _ARRAY_TYPE:
        number_format = "<" + _NUMBER_FORMATS[value_type]
        number: float = struct.unpack(number_format, file.read(struct.calcsize(number_format)))[0]
        return number
    item_type, item_count = struct.unpack("<IQ", file.read(12))
    if item_type in _NUMBER_FORMATS:
        file.seek(item_count * struct.calcsize("<" + _NUMBER_FORMATS[item_type]), os.SEEK_CUR)
    else:
        for _ in range(item_count):
            _read_value(file, item_type)
    return None
