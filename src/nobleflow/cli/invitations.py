"""`nobleflow invitation`: one token with which a limited number of volunteers enroll themselves."""

from typing import Annotated

import typer
from msgspec.structs import asdict

from nobleflow.cli.account_options import InvitationIdArgument, MaxSlotsOption, NewInvitationIdArgument
from nobleflow.cli.common import ForceOption, JsonOption, print_record, print_records
from nobleflow.cli.ledger_access import COMMAND_TIMEOUT_SECONDS, LedgerAccess
from nobleflow.cli.option_groups import expand_option_groups
from nobleflow.ledger import administration
from nobleflow.protocol.credentials import DEFAULT_MAX_SLOTS, generate_id, sign_invitation
from nobleflow.protocol.invitations import MAX_VOLUNTEERS
from nobleflow.protocol.ledger import MAX_BULK_ITEMS, CreateInvitation, Invitation, ListInvitations

app = typer.Typer()
invitation_app = typer.Typer(no_args_is_help=True, help="Create, list and revoke invitations for volunteers.")
app.add_typer(invitation_app, name="invitation")


@invitation_app.command("create")
@expand_option_groups
def create_invitation(
    ledger: LedgerAccess,
    max_volunteers: Annotated[int, typer.Option(min=1, max=MAX_VOLUNTEERS, help="How many workers it can enroll.")],
    invitation_id: NewInvitationIdArgument = None,
    max_slots: MaxSlotsOption = DEFAULT_MAX_SLOTS,
    as_json: JsonOption = False,
) -> None:
    """Print an invitation for `nobleflow worker --invitation`. A repeat with the same id prints it again."""
    invitation_id = invitation_id or generate_id("invited")
    (invitation,) = ledger.execute(CreateInvitation(invitation_id, max_volunteers, max_slots)).invitations
    token = sign_invitation(ledger.read_secrets(), invitation_id)
    print_record(asdict(invitation) | {"invitation": token}, as_json=as_json)


@invitation_app.command("list")
@expand_option_groups
def list_invitations(ledger: LedgerAccess, as_json: JsonOption = False) -> None:
    """List the invitations, and how many volunteers each has enrolled."""
    invitations = page = ledger.execute(ListInvitations(None, MAX_BULK_ITEMS)).invitations
    while len(page) == MAX_BULK_ITEMS:
        page = ledger.execute(ListInvitations(page[-1].invitation_id, MAX_BULK_ITEMS)).invitations
        invitations = invitations + page
    print_records(Invitation, invitations, as_json=as_json)


@invitation_app.command("revoke")
@expand_option_groups
def revoke_invitation(
    ledger: LedgerAccess, invitation_id: InvitationIdArgument, force: ForceOption = False, as_json: JsonOption = False
) -> None:
    """Refuse further volunteers permanently. Those that have joined stay; see `volunteer list --invitation-id`."""
    if not force:
        typer.confirm(f"Revoke {invitation_id=} permanently?", abort=True, err=True)
    invitation = ledger.run_procedure(
        lambda client: administration.revoke_invitation(client, invitation_id, COMMAND_TIMEOUT_SECONDS)
    )
    print_record(invitation, as_json=as_json)
