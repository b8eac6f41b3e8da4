"""A router asks the ledger before it issues a key. The fake ledger never sends it a revocation."""

from unittest.mock import AsyncMock

import pytest

from nobleflow.api.management.documents import KeyBody
from nobleflow.api.management.routes import create_key, revoke_key
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.ledger import CreateWallets


async def test_revoked_key_is_not_issued_before_the_router_receives_the_revocation(api):
    api.context.ledger.supports_operation = AsyncMock(return_value=False)
    await api.context.ledger.execute(CreateWallets(["alice"]))
    await create_key(api.context, "alice", KeyBody(key_id="leaked"))
    api.context.find_unconfirmed_routers = AsyncMock(return_value=["router-0"])
    with pytest.raises(RequestError, match="have not confirmed"):
        await revoke_key(api.context, "alice", "leaked")

    with pytest.raises(RequestError, match="is revoked permanently"):
        await create_key(api.context, "alice", KeyBody(key_id="leaked"))
