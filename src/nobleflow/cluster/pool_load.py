"""What a process advertises about its workers of one model."""

from functools import lru_cache

from msgspec import Struct


class PoolLoad(Struct, array_like=True, frozen=True, gc=False):
    """Every field is a number that can be summed over pools. A new field goes last, and defaults to 0."""

    worker_count: int
    free_slot_count: int
    available_slot_count: int
    """Slots that new requests may use: the free and the unread ones, beyond the headroom for handoffs."""
    preemptible_slot_count: int = 0
    used_slot_count: int = 0
    slot_count: int = 0
    loss_score: float = 0.0
    """The number of workers that have left lately, each weighted by how recently."""
    demand_count: int = 0
    """The process's streams that have lost their worker and found no slot in any pool."""
    min_standby_tokens: int = 0
    """The shortest context that gets a warm standby in the pool; 0 if none does."""


@lru_cache
def build_pool_key(model: str, model_version: bytes) -> str:
    """While `models` changes, one name may mean two models. Ids of the wrong one would render as wrong text."""
    return f"{model}@{model_version.hex()}"


def matches_pool_key(pool_key: str, model: str, version_suffix: bytes) -> bool:
    name, _, version = pool_key.rpartition("@")
    return name == model and version.endswith(version_suffix.hex())
