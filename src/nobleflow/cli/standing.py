"""`nobleflow standing`: what the routers and the ledger hold about a volunteer's own worker."""

import typer

from nobleflow.cli.common import (
    AllowPlaintextOption,
    CommandError,
    ExitCode,
    JsonOption,
    escape_control_characters,
    print_json,
)
from nobleflow.cli.worker_access import (
    CredentialFileOption,
    WorkerCaFileOption,
    WorkerUrlsOption,
    find_credential_file,
    load_credentials,
    parse_router_urls,
)
from nobleflow.network.tls import create_client_context
from nobleflow.worker.enrollment import RoutersUnavailableError, VolunteerClient
from nobleflow.worker.interface import WorkerError
from nobleflow.worker.standing import describe_standing

app = typer.Typer()


@app.command("standing")
def show_standing(
    router: WorkerUrlsOption,
    credential_file: CredentialFileOption = None,
    tls_ca_file: WorkerCaFileOption = None,
    allow_plaintext: AllowPlaintextOption = False,
    as_json: JsonOption = False,
) -> None:
    """Show your worker's earnings, unpaid answers and restrictions, and what to do about them."""
    router_urls = parse_router_urls(router, allow_plaintext=allow_plaintext)
    credentials = load_credentials(find_credential_file(credential_file, router_urls))
    try:
        status = VolunteerClient(router_urls, create_client_context(tls_ca_file)).fetch_standing(credentials.credential)
    except WorkerError as error:
        exit_code = ExitCode.UNREACHABLE if isinstance(error, RoutersUnavailableError) else ExitCode.FAILURE
        raise CommandError(str(error), exit_code) from error
    if as_json:
        print_json(status)
    else:
        print(*map(escape_control_characters, describe_standing(status)), sep="\n")
