"""The dimensions and the rows of the usage report."""

import hashlib
from typing import Literal, get_args

from msgspec import Struct

MAX_USER_CHARACTERS = 128
MAX_USAGE_ROWS = 20_000
"""The ledger encodes them between two batches."""
USAGE_STEP_SECONDS = 60
"""The ledger has each model's sums for periods of this length."""

UsageDimension = Literal["hour", "wallet", "key", "user", "model"]
USAGE_DIMENSIONS: tuple[UsageDimension, ...] = get_args(UsageDimension)
SUMMED_DIMENSIONS: tuple[UsageDimension, ...] = "hour", "model"
"""A report by these, which selects at most a model, needs only the ledger's sums."""
UsageGroup = tuple[int, str, str, str, str]
"""A value of each dimension, with 0 or the empty string for none."""


class UsageRow(Struct, gc=False):
    """The sums of settled receipts. A dimension is null if the report is not grouped by it, or a receipt lacks it."""

    hour: int | None
    wallet_id: str | None
    key_id: str | None
    user: str | None
    model: str | None
    request_count: int
    prompt_token_count: int
    token_count: int
    charged: int
    refunded: int
    paid_amount: int


def build_user_label(user: str | None) -> str | None:
    """Return what a receipt stores of a request's `user`. A longer one ends in a digest, so it stays distinct."""
    if user and len(user) > MAX_USER_CHARACTERS:
        return f"{user[: MAX_USER_CHARACTERS - 17]}~{hashlib.sha256(user.encode()).hexdigest()[:16]}"
    return user or None


def round_start_time(unix_time: int) -> int:
    """Return the start of its minute. A report from then on needs no receipt."""
    return unix_time - unix_time % USAGE_STEP_SECONDS


def parse_dimensions(text: str) -> tuple[UsageDimension, ...]:
    """Raise ValueError unless `text` names dimensions, separated by commas."""
    names = {name.strip() for name in text.split(",")} - {""}
    if unknown_names := sorted(names.difference(USAGE_DIMENSIONS)):
        raise ValueError(f"group_by has {unknown_names}, but may have only {list(USAGE_DIMENSIONS)}")
    return tuple(name for name in USAGE_DIMENSIONS if name in names)
