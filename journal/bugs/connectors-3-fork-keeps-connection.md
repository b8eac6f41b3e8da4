# connectors-3: after a fork, a closed stream stayed connected and billed

Found as connectors-3 by the independent tester of the clients (a model).

## How it showed

A program used the client, started a `multiprocessing.Pool`, and closed a stream after 10 tokens. It was charged 300.

## Cause

The child had a descriptor of the pooled connection, so the parent's close sent no FIN. The OpenAI transport had the
same fault.

## Fix

Both record their sockets, and a forked child replaces its descriptors of them with an unconnected socket.

## Failed attempts and rejected options

`shutdown()` before each close has no hook in aiohttp or httpx that covers a pending request and uvloop, and would not
help when the parent is killed. Asking a socket for its descriptor at the fork is unsafe, because uvloop's keeps a
closed one's number. The inode is compared instead.

## Test

`test_forked_process_does_not_keep_a_closed_stream_connected` in `tests/unit/client/test_disconnection.py`.

## Cost

One `fstat` for each new connection.
