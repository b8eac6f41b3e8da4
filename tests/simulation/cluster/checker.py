"""The four promises, checked as clients receive each event, and against the ledger and the workers at the end."""

from nobleflow.protocol.streams import StreamSummary
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.workers import POISON_TOKEN_ID

KEEPALIVE_SECONDS = 1.0
REPLACEMENT_SECONDS = 10.0


class PromiseChecker:
    def __init__(self, cluster):
        self._cluster = cluster
        self.token_ids = {}
        """By receipt, the token at each offset that any reader has received."""
        self._ends = {}
        self._receipts_by_key = {}
        self.required_copy_count = 2
        """Lowered to 1 once a disk has been rolled back or emptied."""
        self.resumed_at = {}
        """By router id, when its last pause ended."""

    def record_acceptance(self, request, info):
        record = self._cluster.ledger.get_record(info.receipt)
        assert record.is_accepted and record.reserved == info.max_tokens, f"{info} was accepted with {record}"
        self.token_ids.setdefault(info.receipt, {})
        if request and request.idempotency_key:
            assert self._receipts_by_key.setdefault(request.idempotency_key, info.receipt) == info.receipt

    def record_tokens(self, receipt, run):
        known_ids = self.token_ids.setdefault(receipt, {})
        if run.offset not in known_ids:
            needle = run.token_ids[-1].to_bytes(4, "little")
            copy_count = sum(
                any(needle in data for disk in router.disks for data in disk.files.values())
                for router in self._cluster.routers
            )
            assert copy_count >= self.required_copy_count, f"{receipt}: {run} was sent with {copy_count=}"
        assert POISON_TOKEN_ID not in run.token_ids, f"{receipt}: an invalid run reached a client"
        for offset, token_id in enumerate(run.token_ids, run.offset):
            assert known_ids.setdefault(offset, token_id) == token_id, f"{receipt}: readers disagree at {offset=}"

    def record_end(self, receipt, end):
        assert self._ends.setdefault(receipt, end) == end, f"{receipt}: readers got {end} and {self._ends[receipt]}"

    def record_silence(self, process, since):
        if self.resumed_at.get(process.router.router_id, -1) < since:
            silence_seconds = self._cluster.events.now - since
            assert silence_seconds <= KEEPALIVE_SECONDS, f"no keepalive for {silence_seconds} s"

    def check_final_state(self):
        """Read every accepted stream again from its start, and compare it with the money and the workers' jobs."""
        cluster = self._cluster
        receipts = cluster.ledger.list_accepted_receipts()
        readers = [Client(cluster, _WalletOnly(cluster.ledger.get_record(receipt)), receipt) for receipt in receipts]
        for reader in readers:
            reader.connect()
        cluster.run_until(lambda: all(reader.is_finished for reader in readers), timeout_seconds=20)
        for reader in readers:
            assert reader.end, f"{reader.receipt} is not readable: {reader.error}"
            summary = cluster.query_stream(reader.receipt)
            assert isinstance(summary, StreamSummary), summary
            assert len(self.token_ids[reader.receipt]) == reader.end.token_count
            self._check_authors(reader, summary)
            self._check_payment(reader, summary)
        for client in cluster.clients:
            self._check_client(client)

    def _check_authors(self, reader, summary):
        assignments = summary.assignments
        assert len({assignment.worker_id for assignment in assignments}) == len(assignments), "a worker returned"
        end_offsets = [assignment.start_offset for assignment in assignments[1:]] + [reader.end.token_count]
        assert assignments or not reader.token_ids
        for assignment, end_offset in zip(assignments, end_offsets, strict=False):
            prefix = reader.token_ids[: assignment.start_offset]
            own_token_ids = reader.token_ids[assignment.start_offset : end_offset]
            jobs = [
                job
                for job in self._cluster.get_worker(assignment.worker_id).list_jobs()
                if (job.receipt, job.epoch) == (reader.receipt, assignment.epoch)
            ]
            assert all(job.prefix_token_ids == prefix for job in jobs), f"{assignment} got another prefix"
            is_author = any(job.token_ids[: len(own_token_ids)] == own_token_ids for job in jobs)
            assert is_author or not own_token_ids, f"{reader.receipt}: {assignment} did not write its tokens"

    def _check_payment(self, reader, summary):
        record, last = self._cluster.ledger.get_record(reader.receipt), (summary.assignments or [None])[-1]
        assert (record.state, record.charged) == ("settled", len(reader.token_ids)), record
        is_paid = last is not None and not reader.end.is_interrupted
        expected_amount = len(reader.token_ids) - last.start_offset if is_paid else 0
        assert record.paid == expected_amount and (not expected_amount or record.worker_id == last.worker_id), record
        for worker in self._cluster.workers:
            for receipt, epoch, status, amount in worker.claim_results:
                if receipt == reader.receipt and status != "pending":
                    is_payee = is_paid and (worker.worker_id, epoch) == (last.worker_id, last.epoch)
                    assert (status, amount) == (("paid", expected_amount) if is_payee else ("fenced", 0))

    def _check_client(self, client):
        if client.error:
            assert client.receipt is None and client.error.code in ("overloaded", "insufficient_balance"), client.error
        elif client.end and client.end.reason == "no_replacement" and client.request.idempotency_key is None:
            waited_seconds = client.ended_at - client.accepted_at
            assert waited_seconds >= REPLACEMENT_SECONDS, f"{client.receipt}: interrupted after {waited_seconds} s"


class _WalletOnly:
    """Stands in for the request of a client that only reads."""

    idempotency_key = None

    def __init__(self, record):
        self.wallet_id = record.wallet_id
