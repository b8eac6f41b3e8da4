"""How members tell the boots and the disks of one process apart, without clocks (restart rules 7 and 8)."""

from typing import Annotated

import msgspec

DISK_ID_BITS = 31
UNKNOWN_DISK_ID = 0
"""That of a directory that has data but no id, as after an upgrade from format 3."""

_NONCE_BITS = 32

_Incarnation = Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]

Incarnations = Annotated[tuple[_Incarnation, ...], msgspec.Meta(min_length=3, max_length=3)]
"""By member index, the highest number that a boot has taken in one generation of a segment. Only that boot counts."""

NAMED_INCARNATIONS: Incarnations = (0, 0, 0)
"""Those of the boots that the generation names."""


def build_boot_id(disk_id: int, nonce: int) -> int:
    return disk_id << _NONCE_BITS | nonce % (1 << _NONCE_BITS)


def get_disk_id(boot_id: int) -> int:
    return boot_id >> _NONCE_BITS


def has_new_disk(boot_id: int, named_boot_id: int | None) -> bool:
    """Return whether `boot_id` runs in a directory that was created empty, and is not that of `named_boot_id`."""
    return get_disk_id(boot_id) not in (UNKNOWN_DISK_ID, get_disk_id(named_boot_id or 0))


def raise_incarnation(incarnations: Incarnations, member_index: int, boot_id: int) -> Incarnations:
    """The nonce of `boot_id` keeps the numbers of two concurrent boots apart."""
    incarnation = (incarnations[member_index] >> _NONCE_BITS) + 1 << _NONCE_BITS | boot_id % (1 << _NONCE_BITS)
    return *incarnations[:member_index], incarnation, *incarnations[member_index + 1 :]
