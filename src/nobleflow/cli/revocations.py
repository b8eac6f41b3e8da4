"""The second half of every revoking command: the routers' confirmation of what the ledger has recorded."""

from urllib.parse import urlencode

from nobleflow.api.operations import RevocationReport
from nobleflow.cli.admin_client import AdminAccess, AdminClient
from nobleflow.cli.common import CommandError, ExitCode
from nobleflow.network.errors import ConfigError
from nobleflow.protocol.revocations import RevocationEntry, describe_unconfirmed_revocation


def confirm_revocation(admin: AdminAccess, entry: RevocationEntry) -> None:
    """Raise CommandError unless every router that is not retired has `entry`.

    The options in `admin` are checked only now, so that a mistake in them does not keep a leaked credential valid.
    """
    query = urlencode(dict(zip(("kind", "subject_id", "credential_id"), entry, strict=True)))
    try:
        report = AdminClient(admin).send_request("GET", f"/admin/revocation?{query}", RevocationReport)
    except (CommandError, ConfigError) as error:
        exit_code = error.exit_code if isinstance(error, CommandError) else ExitCode.INVALID
        message = f"the ledger has recorded the revocation, but no router has confirmed it: {error}"
        raise CommandError(message, exit_code) from error
    if report.unconfirmed_router_ids:
        raise CommandError(describe_unconfirmed_revocation(report.unconfirmed_router_ids), ExitCode.UNHEALTHY)
