# history-6: under one-way loss, a client that acknowledged nothing was billed for 10 s

Found as history-6 by an independent tester of a recorded load under faults (a model).

## How it showed

The router's packets were lost, and the client's still arrived. It paid for 394 tokens, against 156 with a loss in both
directions.

## Cause

Silence was measured from the client's last packet, and each retransmission of its request was one.

## Fix

A client that never acknowledges its response [is not billed at all](record-1-caller-without-a-byte.md). For a loss that
starts later, billing also pauses once the router's retransmission timeout has doubled to 2.5 s, whatever the client
sends.

## Test

`tests/unit/api/test_liveness.py`.

## Cost

A stream pauses during such a loss, and continues a round trip after its end. Not measured.
