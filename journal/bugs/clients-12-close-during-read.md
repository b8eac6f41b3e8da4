# clients-12: the blocking client could not be closed during a read

## Found by

clients-12, independent tester of the clients (a model).

## How it showed

`stream.close()` from another thread raised RuntimeError, and 300 tokens were charged. After `client.close()` the reader
blocked forever.

## Cause

A running generator cannot be closed, and the client stopped its event loop under a pending operation.

## Fix

Each read runs in an `asyncio.timeout` without a deadline, which `aclose` lets expire. The reading task thus closes its
own connections and raises `NobleflowError`. Closing a client closes its streams, and `LoopThread.stop` cancels what
still runs and refuses later operations.

## Other attempts and options

Closing the connections under the read would look like a router's failure, and the read would reconnect. A task for each
read could lose tokens, if the caller is cancelled after that task has taken them.

## Test

`tests/unit/client/test_disconnection.py`: `test_close_from_another_thread_ends_the_read`.

## Cost

One timeout object for each batch of tokens. Not measured.
