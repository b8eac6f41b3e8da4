# record-1: a streaming caller that received no byte was charged

Found as record-1 by the independent tester of a recorded load under faults (a model).

## How it showed

The client's network failed between its request and the receipt. It paid for 167 to 439 tokens, which a caller without a
key can never read.

## Cause

A subscription counted as a reader from its arrival, and a written receipt as received. The half-open check uses the
time of the last packet, which the client's retransmissions refresh.

## Fix

Readers are verified. The leader gives each new subscription a challenge. The reader's process then writes a keepalive,
and returns the challenge once `tcpi_bytes_acked` exceeds all that was written before it. Only a stream with a verified
reader journals tokens. The search for the first worker does not wait for that.

An unverified reader is not billed, so after 3 s its stream lends its slot. Otherwise a client that keeps its window
closed would hold a worker for free.

## Failed attempts and rejected options

Withdrawing a stream whose receipt is unacknowledged was tried earlier, and was wrong: a client can read its receipt
before its delayed ACK. So the stream only pauses, and stays reserved for the resume window.

## Test

`test_caller_that_acknowledges_no_byte_is_not_charged` and `test_stream_of_a_silent_client_lends_its_slot` in
`tests/simulation/billing/test_reader_verification.py`.

## Cost

The first token, and the first new one after a resume or a change of leader, wait for a round trip to the client and,
until [probes were repeated](../delayed-acks.md), its delayed ACK. A prefill runs meanwhile. Each subscription costs a keepalive, a further message to the leader and a few
polls of `TCP_INFO`. Not measured. Two messages between routers have a new field.
