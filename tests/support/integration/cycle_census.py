"""The `nobleflow` command, which on SIGUSR1 prints the reference cycles that became garbage since the previous one."""

import gc
import json
import os
import signal
from collections import Counter
from types import FrameType, FunctionType, MethodType

from nobleflow.cli.main import main

PREFIX = "reference cycles: "


def count_cycle_members(garbage: list[object]) -> Counter[str]:
    """Leave out the objects that a cycle only keeps alive."""
    # msgspec leaves a recursive closure the first time that it inspects a type.
    members = {id(item): item for item in garbage if not describe_object(item).startswith("msgspec._utils.")}
    while leaf_ids := [
        key for key, item in members.items() if not any(id(target) in members for target in gc.get_referents(item))
    ]:
        for key in leaf_ids:
            del members[key]
    return Counter(map(describe_object, members.values()))


def describe_object(item: object) -> str:
    if isinstance(item, FrameType):
        return f"frame of {item.f_code.co_qualname}:{item.f_lineno}"
    named = item if isinstance(item, FunctionType | MethodType) else type(item)
    return f"{named.__module__}.{named.__qualname__}"


def print_census(*_: object) -> None:
    gc.collect()
    counts = count_cycle_members(gc.garbage)
    gc.set_debug(0)
    gc.garbage.clear()
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)  # From here on, a collection frees nothing.
    os.write(2, f"{PREFIX}{json.dumps(counts)}\n".encode())


if __name__ == "__main__":
    signal.signal(signal.SIGUSR1, print_census)
    main()
