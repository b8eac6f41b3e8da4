"""Divides a stream's margins among its workers, and pools those of a worker's short answers."""

from collections.abc import Sequence

from nobleflow.protocol.audits import MarginPool
from nobleflow.protocol.streams import Assignment


def select_worker_margins(margins: Sequence[float], assignments: Sequence[Assignment], worker_id: str) -> list[float]:
    """The margin of a stop token follows those of the tokens, so it belongs to the last epoch."""
    end_offsets = [*(assignment.start_offset for assignment in assignments[1:]), len(margins)]
    return [
        margin
        for assignment, end_offset in zip(assignments, end_offsets, strict=True)
        if assignment.worker_id == worker_id
        for margin in margins[assignment.start_offset : end_offset]
    ]


def pack_pool(model: str, margins: Sequence[float]) -> MarginPool:
    return MarginPool(model, len(margins), tuple(filter(None, margins)))


def unpack_pool(pool: MarginPool, model: str) -> list[float]:
    """Another model has other limits, so its margins do not count."""
    zero_count = pool.token_count - len(pool.nonzero_margins)
    return [*pool.nonzero_margins, *[0.0] * zero_count] if pool.model == model else []
