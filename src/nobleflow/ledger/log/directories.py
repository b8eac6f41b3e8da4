"""The lists of wallets and of keys. They are in the order of the pages, so each part costs only its own rows."""

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.storage import LogStorage
from nobleflow.ledger.metadata.revocation_rules import format_key_subject
from nobleflow.ledger.wallets.key_rules import describe_key
from nobleflow.ledger.wallets.transfer_rules import describe_wallet
from nobleflow.protocol.keys import KeyAccount
from nobleflow.protocol.ledger import (
    KeyPage,
    ListKeys,
    ListWallets,
    WalletPage,
)


async def list_wallets(log: LogStorage, operation: ListWallets) -> WalletPage:
    await log.import_tables()
    after = layout.locate_wallets([operation.after]) if operation.after else None
    values = await _read_following_rows(log, layout.get_prefix_range(layout.WALLET_PREFIX), after, operation.limit)
    return WalletPage([describe_wallet(layout.decode_wallet(value)) for value in values])


async def list_keys(log: LogStorage, operation: ListKeys) -> KeyPage:
    after = layout.locate_api_keys([operation.after]) if operation.after else None
    bounds, prefix = layout.get_prefix_range(layout.API_KEY_PREFIX), b""
    if operation.wallet_id:
        bounds, prefix = layout.get_api_key_range(operation.wallet_id)
    values = await _read_following_rows(log, bounds, after, operation.limit, prefix)
    return await _describe_keys(log, list(map(layout.decode_api_key, values)))


async def _read_following_rows(
    log: LogStorage, bounds: tuple[bytes, bytes], cursor: layout.Locations | None, limit: int, key_prefix: bytes = b""
) -> list[bytes]:
    after = (cursor.names[0], cursor.keys[0]) if cursor else (b"", b"")
    values: list[bytes] = []
    async for name, rows in log.scan_pages(name for name in await log.list_page_names(*bounds) if name >= after[0]):
        values += (rows[key] for key in sorted(rows) if key.startswith(key_prefix) and (name, key) > after)
        if len(values) >= limit:
            break
    return values[:limit]


async def _describe_keys(log: LogStorage, keys: list[KeyAccount]) -> KeyPage:
    await log.import_tables()
    subjects = (format_key_subject(key.wallet_id, key.key_id) for key in keys)
    revocations = await log.read_values(layout.locate_revocations(subjects))
    return KeyPage([describe_key(key, is_revoked=bool(row)) for key, row in zip(keys, revocations, strict=True)])
