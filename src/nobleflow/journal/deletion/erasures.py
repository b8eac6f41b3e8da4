"""The items of a segment that must leave the disks before its archive does."""

from collections.abc import Iterable

import msgspec
import numpy as np


def build_bitmap(indexes: Iterable[int]) -> bytes:
    return np.packbits(np.bincount(np.fromiter(indexes, np.int64)), bitorder="little").tobytes()


def list_bitmap_indexes(bitmap: bytes) -> list[int]:
    indexes: list[int] = np.flatnonzero(np.unpackbits(np.frombuffer(bitmap, np.uint8), bitorder="little")).tolist()
    return indexes


def has_bitmap_index(bitmap: bytes, index: int) -> bool:
    return index // 8 < len(bitmap) and bool(bitmap[index // 8] >> index % 8 & 1)


def _merge_bitmaps(first: bytes, second: bytes) -> bytes:
    union = int.from_bytes(first, "little") | int.from_bytes(second, "little")
    return union.to_bytes(max(len(first), len(second)), "little")


class Erasures(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Two bitmaps of item indexes. They only grow, so holders converge by forming unions. This is a stored format."""

    deleted: bytes = b""
    expired: bytes = b""

    def __contains__(self, item_index: int) -> bool:
        return has_bitmap_index(self.deleted, item_index) or has_bitmap_index(self.expired, item_index)

    def __or__(self, other: "Erasures") -> "Erasures":
        return Erasures(_merge_bitmaps(self.deleted, other.deleted), _merge_bitmaps(self.expired, other.expired))

    def list_indexes(self) -> list[int]:
        return list_bitmap_indexes(_merge_bitmaps(self.deleted, self.expired))


NO_ERASURES = Erasures()
