"""Checks that a new service would get this service's rows from the stored log, and that no revocation is lost."""

import sys
from collections.abc import Iterable
from functools import partial
from zlib import crc32

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.cache import IncompleteLogError, PageCache, Rows, decode_page
from nobleflow.ledger.log.page_tree import LOAD_PAGE_COUNT
from nobleflow.ledger.log.storage import LogStorage
from nobleflow.ledger.log.transaction import LogTransaction
from nobleflow.ledger.state import LedgerState, LogHead, LogRows, StateKeys, Steps
from nobleflow.ledger.storage.interface import DamageRecord, Query, run_steps
from nobleflow.ledger.wallets.audit import MAX_REPORTED_ACCOUNTS

MAX_PASS_BYTES = 384 << 20
"""Of the cached pages that one replay holds a second time."""
_LOAD_BYTES, _MAX_LOAD_BATCH_COUNT = 1 << 20, 128
"""The writer waits while the batches of one load are applied."""
_SELECT_BATCHES = "SELECT sequence, digest, payload FROM batches WHERE sequence BETWEEN $1 AND $2 ORDER BY sequence"


class _ShardCache(PageCache):
    """It holds the pages of one shard. Any other is empty, and counts as ahead of every batch."""

    def __init__(self, damage: DamageRecord, shard_index: int, shard_count: int) -> None:
        super().__init__(damage)
        self._shard_index, self._shard_count = shard_index, shard_count

    def select_names(self, names: Iterable[bytes]) -> set[bytes]:
        return {name for name in names if crc32(name) % self._shard_count == self._shard_index}

    def load_pages(self, names: Iterable[bytes]) -> Steps[None]:
        missing_names = set(names).difference(self.pages)
        for name in missing_names - (shard_names := self.select_names(missing_names)):
            self._add_page(name, sys.maxsize, b"")
        yield from super().load_pages(shard_names)

    def pop_rows(self, name: bytes) -> Rows | None:
        """Return None if the page was stored after `head`, from the memory with which it would be compared."""
        rows = decode_page(self.encode_page(name)) if self.pages[name].stored_sequence <= self.head.sequence else None
        self._remove_page(name)
        return rows


class _LogReader:
    """Reads the log as if it ended at `head`."""

    def __init__(self, log: LogStorage, head: LogHead) -> None:
        self._log, self._head, self._batch_count = log, head, 1

    async def load_state(self, keys: StateKeys) -> LedgerState:
        assert keys.log is not None
        if (first_sequence := keys.log.first_sequence) is None:
            return await self._log.read_pages(keys)
        last_sequence = min(first_sequence + self._batch_count - 1, self._head.sequence)
        (rows,) = await self._log.read_snapshot(Query(_SELECT_BATCHES, (first_sequence, last_sequence)))
        await self._log.yield_to_writer()
        batches = [(sequence, digest, payload) for sequence, digest, payload in rows]
        max_bytes = max((len(payload) for _, _, payload in batches), default=1)
        self._batch_count = min(2 * self._batch_count, 1 + _LOAD_BYTES // (1 + max_bytes), _MAX_LOAD_BATCH_COUNT)
        return LedgerState(log=LogRows(self._head, {}, batches=batches))


async def list_replay_violations(log: LogStorage) -> list[str]:
    shard_count, violations = 1 + log.cache.count_bytes() // MAX_PASS_BYTES, []
    try:
        for shard_index in range(shard_count):
            violations += await _compare_shard(log, _ShardCache(log.damage, shard_index, shard_count))
    except IncompleteLogError as error:
        await log.synchronize_cache()
        if error.sequence < log.cache.get_first_kept_sequence():
            raise  # Another service may have deleted that batch meanwhile.
        violations.append(f"a service that starts now cannot replay the log: {error}")
    return violations[:MAX_REPORTED_ACCOUNTS]


async def _compare_shard(log: LogStorage, replay: _ShardCache) -> list[str]:
    violations = []
    async with log.open_snapshot((b"",), Query("SELECT 1")) as (undo_log, _):
        cache = log.cache
        cached_names, load_state = list(cache.pages), _LogReader(log, cache.head).load_state
        cache.pinned_sequence = cache.get_first_kept_sequence()
        try:
            await run_steps(replay.follow_log(cache.head), load_state)
        finally:
            cache.pinned_sequence = sys.maxsize
        names = sorted(replay.select_names([*cached_names, *replay.pages]))
        for index in range(0, len(names), LOAD_PAGE_COUNT):
            await run_steps(replay.load_pages(chunk := names[index : index + LOAD_PAGE_COUNT]), load_state)
            async for name, rows in log.scan_pages(chunk, undo_log):
                if (replayed_rows := replay.pop_rows(name)) not in (rows, None):
                    assert replayed_rows is not None
                    row_count = len({key for key, _ in rows.items() ^ replayed_rows.items()})
                    violations.append(f"page={name.hex()}: {row_count=} differ between the memory and the stored log")
    return violations


async def restore_revocations(log: LogStorage) -> list[str]:
    """Copy those that the pages lack from their table, and describe them. Revoking again would violate its key."""
    (((last_sequence,),),) = await log.read_snapshot(Query("SELECT coalesce(max(sequence), 0) FROM revocations"))
    await log.synchronize_cache()
    stored_keys = {key async for _, rows in log.scan_prefix(layout.REVOCATION_PREFIX) for key in rows}
    lost_subjects = []
    async for rows in log.scan_rows(f"SELECT sequence, subject FROM revocations WHERE sequence <= {last_sequence}", 0):
        if subjects := [subject for _, subject in rows if subject.encode() not in stored_keys]:
            await log.run_steps(partial(LogTransaction.store_revocations, subjects=subjects))
            lost_subjects += subjects
    return [
        f"the revocation of {subject=} was lost from its page, and is restored; other rows may be lost too"
        for subject in lost_subjects[:MAX_REPORTED_ACCOUNTS]
    ]
