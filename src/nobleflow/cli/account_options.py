"""The arguments that the commands for wallets, volunteers and receipts share."""

import re
import time
from collections.abc import Callable
from typing import Annotated, Any

import typer

from nobleflow.protocol.credentials import HIGHEST_MAX_SLOTS, IDENTIFIER_PATTERN
from nobleflow.protocol.identifiers import decode_receipt
from nobleflow.protocol.invitations import INVITATION_ID_PATTERN
from nobleflow.protocol.ledger import MAX_BULK_ITEMS, MAX_CREDITS, TRANSFER_ID_PATTERN


def _build_validator(pattern: re.Pattern[str]) -> Callable[[str | None], str | None]:
    def validate_value(value: str | None) -> str | None:
        if value is not None and not pattern.fullmatch(value):
            raise typer.BadParameter(f"{value[:300]!r} must match {pattern.pattern}")
        return value

    return validate_value


def validate_receipt(value: str | None) -> str | None:
    if value is not None:
        try:
            decode_receipt(value)
        except ValueError as error:
            raise typer.BadParameter(str(error)) from error
    return value


def declare_id_option(help_text: str) -> Any:
    return typer.Option(callback=_build_validator(IDENTIFIER_PATTERN), help=help_text)


def compute_start_time(hours: float | None) -> int:
    """Return the Unix seconds at which the last `hours` began. None means all time."""
    return 0 if hours is None else int(max(0.0, time.time() - 3600 * hours))


IdArgument = Annotated[str, typer.Argument(callback=_build_validator(IDENTIFIER_PATTERN))]
NewIdArgument = Annotated[
    str | None, typer.Argument(callback=_build_validator(IDENTIFIER_PATTERN), help="Default: a random id.")
]
InvitationIdArgument = Annotated[str, typer.Argument(callback=_build_validator(INVITATION_ID_PATTERN))]
NewInvitationIdArgument = Annotated[
    str | None,
    typer.Argument(callback=_build_validator(INVITATION_ID_PATTERN), help="Begins its workers' ids. Default: random."),
]
MaxSlotsOption = Annotated[
    int, typer.Option(min=1, max=HIGHEST_MAX_SLOTS, help="The most answers at a time. A worker starts with half.")
]
ReceiptArgument = Annotated[str, typer.Argument(callback=validate_receipt)]
AmountArgument = Annotated[int, typer.Argument(min=1, max=MAX_CREDITS)]
TransferIdOption = Annotated[
    str,
    typer.Option(callback=_build_validator(TRANSFER_ID_PATTERN), help="Such as a payment's id. A repeat does nothing."),
]
AllowUnknownOption = Annotated[
    bool, typer.Option("--allow-unknown", help="Revoke it although the ledger does not know it, as after a restore.")
]
LimitOption = Annotated[int, typer.Option(min=1, max=MAX_BULK_ITEMS, help="The most rows.")]
