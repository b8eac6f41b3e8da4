"""Calls the ledger from an HTTP handler."""

from collections.abc import Awaitable

from nobleflow.api.context import ApiContext
from nobleflow.ledger.client import LedgerError, LedgerUnavailableError
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.ledger import Operation, ResultT

LEDGER_TIMEOUT_SECONDS = 4.0


async def call_ledger(
    context: ApiContext, operation: Operation[ResultT], timeout_seconds: float = LEDGER_TIMEOUT_SECONDS
) -> ResultT:
    return await wait_for_ledger(context.ledger.execute(operation, timeout_seconds=timeout_seconds))


async def wait_for_ledger(call: Awaitable[ResultT]) -> ResultT:
    """Raise RequestError. After `unavailable`, the operation may still take effect, and is safe to repeat."""
    try:
        return await call
    except LedgerError as error:
        raise RequestError(error.code, error.message) from None
    except LedgerUnavailableError:
        raise RequestError("unavailable", "the ledger does not answer") from None
