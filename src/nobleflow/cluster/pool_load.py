"""What a process advertises about its workers of one model."""

from collections.abc import Sequence
from functools import lru_cache
from hashlib import blake2b

from msgspec import Struct

_DIGEST_BYTES = 3
"""Gossip carries each field as a float32, which is exact up to 24 bits."""
_MAX_COMPARED_WORKERS = 10
"""Their subsets match a given digest by chance with a probability of at most 2^-14."""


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
    worker_digest: int = 0
    """The XOR of `hash_worker_id` over the pool's available workers. Its sum is not used."""
    unavailable_worker_count: int = 0
    """Workers that are silent, or that have no stream and are offered none. No stream's end frees a slot of theirs."""


@lru_cache
def hash_worker_id(worker_id: str) -> int:
    return int.from_bytes(blake2b(worker_id.encode(), digest_size=_DIGEST_BYTES).digest())


def is_digest_of_subset(worker_digest: int, worker_ids: Sequence[str]) -> bool:
    """Return whether a non-empty subset of `worker_ids` has `worker_digest`, by Gaussian elimination over GF(2)."""
    basis: list[int] = []
    for worker_id in worker_ids[-_MAX_COMPARED_WORKERS:]:
        basis.append(_reduce_vector(hash_worker_id(worker_id), basis))
    return worker_digest != 0 and _reduce_vector(worker_digest, basis) == 0


def _reduce_vector(vector: int, basis: Sequence[int]) -> int:
    for basis_vector in basis:
        vector = min(vector, vector ^ basis_vector)
    return vector


@lru_cache
def build_pool_key(model: str, model_version: bytes) -> str:
    """While `models` changes, one name may mean two models. Ids of the wrong one would render as wrong text."""
    return f"{model}@{model_version.hex()}"


def matches_pool_key(pool_key: str, model: str, version_suffix: bytes) -> bool:
    name, _, version = pool_key.rpartition("@")
    return name == model and version.endswith(version_suffix.hex())
