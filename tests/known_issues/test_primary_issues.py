"""Open bugs of damaged or restored ledgers, and of certificate renewals. journal/bugs/ has the causes."""

import contextlib
import subprocess

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from nobleflow.ledger.activity import ServiceActivity
from nobleflow.ledger.node.clone import clone_primary
from nobleflow.ledger.node.stall_detector import SAMPLE_INTERVAL_SECONDS, StallDetector
from nobleflow.network.certificates import RenewalValidator
from nobleflow.network.errors import ConfigError
from nobleflow.network.tls import create_operator_context, create_server_context, find_handshake_error
from nobleflow.protocol.ledger import Deposit
from nobleflow.router.ledger_progress import read_progress
from tests.certificates import create_certificates
from tests.integration.test_ledger_replacement import MESSAGE as ROLLBACK_MESSAGE
from tests.known_issues.setup_checks import check_setup
from tests.support import wait_until
from tests.unit.ledger.test_ledger_node_history import create_tools
from tests.unit.ledger.test_stall_detector import build_primary

# A pg_basebackup whose source has a damaged page unless it is a standby.
BASE_BACKUP_SCRIPT = """case "$*" in
  *target_session_attrs=standby*|*target_session_attrs=prefer-standby*) mkdir clone; touch clone/PG_VERSION;;
  *) echo 'pg_basebackup: error: checksum error occurred' >&2; exit 1;;
esac"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="primaries-1: only the primary is cloned")
def test_primaries_1_empty_node_gets_a_database_despite_a_damaged_page_on_the_primary(tmp_path):
    dsn = "postgresql://127.0.0.1,127.0.0.2/postgres?target_session_attrs=primary"
    with check_setup():
        binary_directory = create_tools(tmp_path, "echo '1|3|0/1|'", f"touch started\n{BASE_BACKUP_SCRIPT}")
        with contextlib.suppress(subprocess.CalledProcessError):
            clone_primary(binary_directory, dsn, tmp_path / "postgres", tmp_path / "clone")
        assert (tmp_path / "started").exists()

    assert (tmp_path / "postgres/PG_VERSION").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="primaries-2: routers compare only a sum of totals")
async def test_primaries_2_restarted_routers_report_a_rollback_after_a_larger_deposit(start_cluster):
    with check_setup():
        cluster = await start_cluster()
        ledger, [ledger_node] = cluster.ledger_client, cluster.ledger_nodes
        await cluster.create_wallet(100, "alice")
        await cluster.save_snapshot(ledger_node)
        await ledger.execute(Deposit("alice", "lost", 500), timeout_seconds=60)
        progress = ledger.progress
        paths = [router.data_directory / "process-0" / "ledger-progress" for router in cluster.routers]
        await wait_until(lambda: min(map(read_progress, paths)) >= progress, timeout_seconds=60)

        await cluster.kill(cluster.routers)
        await cluster.restart(ledger_node, disk="snapshot")
        wallet = await ledger.execute(Deposit("alice", "new", 6000), timeout_seconds=60)
        assert wallet.balance == 6100
        for router in cluster.routers:
            await cluster.restart(router)
        await cluster.wait_until_ready()

    assert all(ROLLBACK_MESSAGE in router.read_log() for router in cluster.routers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="primaries-3: commits between requests reset the timer")
def test_primaries_3_two_stalls_of_four_seconds_cause_a_failover():
    stall_samples = [True] * round(4 / SAMPLE_INTERVAL_SECONDS)
    retry_delay_samples = [False] * round(2 / SAMPLE_INTERVAL_SECONDS)
    with check_setup():
        detector, failure_count = StallDetector(), 0
        for commit_count, is_batch_failing in enumerate(stall_samples + retry_delay_samples + stall_samples):
            failure_count += is_batch_failing
            primary = build_primary(commit_count=commit_count, failure_count=failure_count)
            detector.record_sample(ServiceActivity(refused_request_count=failure_count), primary)
        assert detector.is_stalled

    assert detector.needs_failover


def create_certificate_pem(files, host_name, additional_name_der):
    """Return a copy of `files.cert_file` whose alternative names are `host_name` and `additional_name_der`."""
    template = x509.load_pem_x509_certificate(files.cert_file.read_bytes())
    validity = template.not_valid_before_utc, template.not_valid_after_utc
    extensions = [extension for extension in template.extensions if extension.oid != x509.OID_SUBJECT_ALTERNATIVE_NAME]
    builder = x509.CertificateBuilder(
        template.issuer, template.subject, template.public_key(), 7, *validity, extensions
    )
    names_der = bytes([0x82, len(host_name)]) + host_name.encode() + additional_name_der
    names = x509.UnrecognizedExtension(x509.OID_SUBJECT_ALTERNATIVE_NAME, bytes([0x30, len(names_der)]) + names_der)
    key = serialization.load_pem_private_key(files.ca_file.with_name("ca.key").read_bytes(), None)
    certificate = builder.add_extension(names, critical=False).sign(key, hashes.SHA256())
    return certificate.public_bytes(serialization.Encoding.PEM)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="primaries-4: an unsupported name hides all names")
@pytest.mark.parametrize(
    "name_der", [b"\xa3\x02\x30\x00", b"\xa5\x05\xa1\x03\x0c\x01a"], ids=["x400Address", "ediPartyName"]
)
@pytest.mark.parametrize("is_same_host", [True, False], ids=["same_host", "other_host"])
def test_primaries_4_renewal_compares_host_names_despite_an_unsupported_name(tmp_path, name_der, is_same_host):
    with check_setup():
        files = create_certificates(tmp_path / "current", "DNS:router.invalid")
        current_pem = create_certificate_pem(files, "router.invalid", b"" if is_same_host else name_der)
        renewed_host, renewed_name_der = ("router.invalid", name_der) if is_same_host else ("other.invalid", b"")
        renewed_pem = create_certificate_pem(files, renewed_host, renewed_name_der)
        files.cert_file.write_bytes(current_pem)
        validator = RenewalValidator(files.cert_file, files.key_file, files.ca_file)
        files.cert_file.write_bytes(renewed_pem)
        context = create_server_context(files.cert_file, files.key_file)
        assert find_handshake_error(context, create_operator_context(files.ca_file), renewed_host) is None

        is_accepted = True
        try:
            validator.validate_files()
        except ConfigError as error:
            if "but none of" not in str(error):
                raise
            is_accepted = False

    assert is_accepted == is_same_host
