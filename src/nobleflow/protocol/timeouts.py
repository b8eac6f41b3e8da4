"""The routers' timeouts on which a promise or several packages depend. Importing this module checks their relations."""

# Promises.

REPLACEMENT_TIMEOUT_SECONDS = 10.0
"""A stream is interrupted only after a search of this length."""
MAX_INTERRUPTION_DELAY_SECONDS = 15.0
"""Between the loss of a worker and the interruption, unless a router has a fault."""
MAX_SILENCE_SECONDS = 1.0
"""A response that has started gets a token or a keepalive this often."""
START_TIMEOUT_SECONDS = 4.0
"""A request is answered within this time, which is longer than a failover of the ledger."""
CANCELLATION_DELAY_SECONDS = 2.0
"""How long a caller that closed its request has to resume it."""
MAX_BILLED_PAUSE_SECONDS = 0.1
"""Between a client's reset and the pause of its billing."""

# Ticks, and pauses of this process.

MAX_TICK_SECONDS = 0.1
"""Heartbeats and lease renewals are sent in ticks."""
MAX_FRAME_WAIT_SECONDS = 0.15
"""How long a message to a peer may wait for others."""
KEEPALIVE_CHECK_SECONDS = 0.25
"""The longest silence of a response is two of these."""
MAX_CLOCK_STEP_SECONDS = 0.1
"""Of the time between two of its steps, the journal's timeouts count at most this."""
MAX_WAIT_STEP_SECONDS = 0.25
"""The same for a leader's waits for workers, and for the wait until a segment's member is replaced."""
NORMAL_STALL_SECONDS = 0.4
"""A shorter stall of this process does not lengthen its waits for peers."""
STALL_SECONDS = 0.5
"""After a longer stall of this process, its workers' silence proves nothing."""
LONG_PAUSE_SECONDS = 1.0
"""Longer than the verification of all readers takes, which must not cause the next one."""
MIN_ABSENCE_SECONDS = 3.0
"""A shorter absence cannot hide a `force-close`, which first waits 4 s for a leader."""
DELAY_MEMORY_SECONDS = 1.5
"""For this long after a late timer or a peer's late frame, a worker's timeout may be the routers' fault."""
UNDELAYED_SEARCH_SECONDS = 3.0
"""How long a search continues after its last candidate that a router may have delayed."""

# Leases of readers and registries at a stream's leader.

RENEWAL_INTERVAL_SECONDS = 0.2
BUSY_SOURCE_DELAY_SECONDS = 0.2
"""How much later a request is repeated to a leader that is busy with a takeover."""
MAX_BACKLOG_SECONDS = 0.5
"""How much later it is repeated while event loops are late.

A lease or a search then lasts longer by twice that, but only while frames still come from the peers that it waits for.
"""
MAX_UNCHECKED_TAKEOVER_SECONDS = 0.6
"""How long a new leader may leave out the periodic checks of the streams that it took over."""
LEASE_TIMEOUT_SECONDS = 0.7
"""After it, the holder searches for a new leader."""
READER_LEASE_SECONDS = 1.5
"""After it, the leader removes the reader."""
SEARCH_TIMEOUT_SECONDS = 1.3
"""Longer than an election. After it, the client is sent to another router."""
REATTACHMENT_SECONDS = 3.0
"""How long a leader waits for a caller that may still be connected."""

# Waits within a request.

LEDGER_WAIT_SECONDS = 3.5
"""For a query that needs the ledger. It outlasts a failover."""
MAX_RELEASE_WAIT_SECONDS = CANCELLATION_DELAY_SECONDS + 0.75
"""For the credits that the close of an earlier request releases."""

assert 2 * KEEPALIVE_CHECK_SECONDS + STALL_SECONDS <= MAX_SILENCE_SECONDS, (
    "a short stall would delay a keepalive too long"
)
assert REPLACEMENT_TIMEOUT_SECONDS + DELAY_MEMORY_SECONDS + UNDELAYED_SEARCH_SECONDS < MAX_INTERRUPTION_DELAY_SECONDS, (
    "one late timer would postpone an interruption too long"
)
assert MAX_TICK_SECONDS / 2 < MAX_BILLED_PAUSE_SECONDS, "the time between a tick's two timers would count as a pause"
assert MAX_TICK_SECONDS <= MAX_CLOCK_STEP_SECONDS, "the journal's clock would run slowly between two ticks"
assert NORMAL_STALL_SECONDS <= STALL_SECONDS, "a stall that excuses workers would not excuse peers"
assert MAX_BILLED_PAUSE_SECONDS < LONG_PAUSE_SECONDS, "every pause would verify all readers"
assert (
    RENEWAL_INTERVAL_SECONDS + BUSY_SOURCE_DELAY_SECONDS + MAX_TICK_SECONDS + MAX_FRAME_WAIT_SECONDS
    < LEASE_TIMEOUT_SECONDS
), "a lease would expire while its renewal waits to be sent"
assert RENEWAL_INTERVAL_SECONDS + BUSY_SOURCE_DELAY_SECONDS + 2 * MAX_BACKLOG_SECONDS < READER_LEASE_SECONDS, (
    "a leader would remove a reader whose renewal waits for late event loops"
)
assert MAX_UNCHECKED_TAKEOVER_SECONDS < LEASE_TIMEOUT_SECONDS, "a lease could expire before a new leader checks it"
# These two hold for silent peers. A reader that still gets their frames repeats its request, and may wait longer.
assert LEASE_TIMEOUT_SECONDS + MAX_BACKLOG_SECONDS < READER_LEASE_SECONDS, (
    "a leader would remove a reader before that repeats its request"
)
assert LEASE_TIMEOUT_SECONDS + MAX_BACKLOG_SECONDS + SEARCH_TIMEOUT_SECONDS < REATTACHMENT_SECONDS, (
    "a new leader would cancel the stream of a caller that is still searching for it"
)
assert SEARCH_TIMEOUT_SECONDS < LEDGER_WAIT_SECONDS < START_TIMEOUT_SECONDS, "a reader would time out before its query"
assert MAX_RELEASE_WAIT_SECONDS < START_TIMEOUT_SECONDS, "a request would time out while it waits for released credits"
