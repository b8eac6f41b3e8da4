"""The promises that are checked as clients receive each event, and the final read of every stream."""

import struct

from tests.simulation.cluster.stream_checks import check_clients, check_stream, check_wallets, read_finished_streams

KEEPALIVE_SECONDS = 1.0


class PromiseChecker:
    def __init__(self, cluster):
        self._cluster = cluster
        self.token_ids = {}
        """By receipt, the token at each offset that any reader has received."""
        self.ends = {}
        """By receipt, the end that a cancellation returned."""
        self.free_worker_ids = {}
        """By receipt, the correct workers that had a free slot throughout the search before its interruption."""
        self.required_copy_count = 2
        """Lowered to 1 once a disk has been rolled back or emptied."""
        self.disk_search_interval = 1
        """The disks are searched for each token whose offset is a multiple of this."""
        self.resumed_at = {}
        """By router id, when its last pause ended."""

    def record_acceptance(self, receipt):
        assert self._cluster.ledger.get_record(receipt).is_accepted, f"{receipt} was given out without a reservation"
        self.token_ids.setdefault(receipt, {})

    def record_tokens(self, receipt, first_offset, token_ids):
        known_ids = self.token_ids.setdefault(receipt, {})
        last_offset = first_offset + len(token_ids) - 1
        if last_offset not in known_ids and last_offset % self.disk_search_interval == 0:
            copy_count = self._count_stored_copies(token_ids[-1])
            assert copy_count >= self.required_copy_count, f"{receipt}: {last_offset=} was sent with {copy_count=}"
        for offset, token_id in enumerate(token_ids, first_offset):
            assert known_ids.setdefault(offset, token_id) == token_id, f"{receipt}: readers disagree at {offset=}"

    def record_end(self, receipt, end):
        assert self.ends.setdefault(receipt, end) == end, f"{receipt}: readers got {end} and {self.ends[receipt]}"

    def record_silence(self, process, since):
        if self.resumed_at.get(process.router.router_id, -1) < since:
            silence_seconds = self._cluster.events.now - since
            assert silence_seconds <= KEEPALIVE_SECONDS, f"no keepalive for {silence_seconds} s"

    def check_final_state(self):
        """Compare every accepted stream with its responses, the money and the workers' jobs. Return the streams."""
        streams = read_finished_streams(self._cluster)
        for stream in streams:
            check_stream(self._cluster, stream)
        check_wallets(self._cluster, streams)
        check_clients(self._cluster, streams)
        return streams

    def _count_stored_copies(self, token_id):
        stored_id = struct.pack("<I", token_id)
        return sum(
            any(data.rfind(stored_id) >= 0 for disk in router.disks for data in reversed(disk.files.values()))
            for router in self._cluster.routers
        )
