"""`nobleflow key`: API keys and their limits."""

from dataclasses import asdict, dataclass
from typing import Annotated, Literal

import msgspec
import typer

from nobleflow.cli.account_options import AllowUnknownOption, IdArgument, declare_id_option
from nobleflow.cli.admin_client import AdminAccess
from nobleflow.cli.common import (
    ForceOption,
    JsonOption,
    format_time,
    print_json,
    print_record,
    print_table,
    split_list,
)
from nobleflow.cli.ledger_access import COMMAND_TIMEOUT_SECONDS, LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.cli.revocations import confirm_revocation
from nobleflow.ledger.administration import find_key, register_key
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.credentials import generate_id, sign_api_key
from nobleflow.protocol.keys import NO_LIMITS, KeyLimits
from nobleflow.protocol.ledger import MAX_BULK_ITEMS, KeyInfo, ListKeys, RevokeKey, SetKeyLimits

app = typer.Typer()
key_app = typer.Typer(no_args_is_help=True, help="Create, limit, list and revoke API keys.")
app.add_typer(key_app, name="key")

_UNLIMITED: Literal["unlimited"] = "unlimited"
_COLUMNS = (
    "wallet",
    "key",
    "created at",
    "revoked",
    "requests/min",
    "tokens/min",
    "budget",
    "spent",
    "reserved",
    "models",
)


@dataclass(frozen=True, slots=True)
class LimitOptions:
    requests_per_minute: Annotated[str | None, typer.Option(metavar="N", help="Across the cluster.")] = None
    tokens_per_minute: Annotated[str | None, typer.Option(metavar="N", help="Of prompts and answers.")] = None
    budget: Annotated[str | None, typer.Option(metavar="CREDITS", help="The most that it may spend in all.")] = None
    models: Annotated[str | None, typer.Option(metavar="NAMES", help="The allowed ones, with commas.")] = None

    def apply_options(self, limits: KeyLimits) -> KeyLimits:
        values = msgspec.structs.asdict(limits)
        for name, text in asdict(self).items():
            if text is not None:
                values[name] = None if text == _UNLIMITED else split_list(text) if name == "models" else text
        try:
            return msgspec.convert(values, KeyLimits, strict=False)
        except (msgspec.ValidationError, UnicodeEncodeError) as error:
            raise ConfigError(f"invalid limit: {error}") from None


@key_app.command("create")
@expand_option_groups
def create_key(
    ledger: LedgerAccess,
    options: LimitOptions,
    wallet_id: IdArgument,
    key_id: Annotated[
        str | None, declare_id_option("An existing id gives that key again. Default: a random one.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Create an API key that spends from a wallet. Only its id and its limits are stored."""
    new_id, limits = key_id or generate_id("key"), options.apply_options(NO_LIMITS)
    has_limits = ledger.run_procedure(
        lambda client: register_key(client, wallet_id, new_id, limits, COMMAND_TIMEOUT_SECONDS)
    )
    api_key = sign_api_key(ledger.read_secrets(), wallet_id, new_id, has_limits=has_limits)
    print_record({"wallet_id": wallet_id, "key_id": new_id, "api_key": api_key}, as_json=as_json)


@key_app.command("limit")
@expand_option_groups
def set_key_limits(
    ledger: LedgerAccess, options: LimitOptions, wallet_id: IdArgument, key_id: IdArgument, as_json: JsonOption = False
) -> None:
    """Change the given limits of a key, and keep its others. The value `unlimited` removes a limit."""
    if options == LimitOptions():
        raise ConfigError("give at least one of --requests-per-minute, --tokens-per-minute, --budget and --models")
    key = _find_key(ledger, wallet_id, key_id)
    limits = options.apply_options(key.limits if key else NO_LIMITS)
    kept_names = frozenset(name for name, text in asdict(options).items() if text is None)
    ledger.execute(SetKeyLimits(wallet_id, key_id, limits, kept_names=kept_names))
    key = _find_key(ledger, wallet_id, key_id)
    assert key is not None, "only the log accepts limits"
    if as_json:
        print_json(key)
    else:
        print_table(_COLUMNS, [_build_row(key)])


@key_app.command("list")
@expand_option_groups
def list_keys(
    ledger: LedgerAccess,
    wallet_id: Annotated[str | None, declare_id_option("Only this wallet's.")] = None,
    as_json: JsonOption = False,
) -> None:
    """List the keys with their limits. It lacks those of earlier releases that have never had a limit."""
    keys = page = ledger.execute(ListKeys(wallet_id, None, MAX_BULK_ITEMS)).keys
    while len(page) == MAX_BULK_ITEMS:
        page = ledger.execute(ListKeys(wallet_id, (keys[-1].wallet_id, keys[-1].key_id), MAX_BULK_ITEMS)).keys
        keys += page
    keys.sort(key=lambda key: (key.wallet_id, key.key_id))
    if as_json:
        print_json(keys)
    else:
        print_table(_COLUMNS, map(_build_row, keys))


@key_app.command("revoke")
@expand_option_groups
def revoke_key(
    ledger: LedgerAccess,
    admin: AdminAccess,
    wallet_id: IdArgument,
    key_id: IdArgument,
    allow_unknown: AllowUnknownOption = False,
    force: ForceOption = False,
    as_json: JsonOption = False,
) -> None:
    """Revoke an API key permanently, and cancel its open streams. A key reads nfk.WALLET_ID.KEY_ID.SIGNATURE."""
    if not force:
        typer.confirm(f"Revoke {key_id=} of {wallet_id=} permanently?", abort=True, err=True)
    if not allow_unknown:
        _find_key(ledger, wallet_id, key_id)
    ledger.execute(RevokeKey(wallet_id, key_id))
    confirm_revocation(admin, ("key", wallet_id, key_id))
    print_record({"wallet_id": wallet_id, "key_id": key_id, "is_revoked": True}, as_json=as_json)


def _find_key(ledger: LedgerAccess, wallet_id: str, key_id: str) -> KeyInfo | None:
    return ledger.run_procedure(lambda client: find_key(client, wallet_id, key_id, COMMAND_TIMEOUT_SECONDS))


def _build_row(key: KeyInfo) -> list[object]:
    limits = key.limits
    return [
        key.wallet_id,
        key.key_id,
        key.created_at and format_time(key.created_at),
        "yes" if key.is_revoked else "no",
        limits.requests_per_minute,
        limits.tokens_per_minute,
        limits.budget,
        key.spent,
        key.reserved,
        limits.models and ",".join(limits.models),
    ]
