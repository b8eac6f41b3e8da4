# clients-11: `Client` blocked forever after a fork

## Found by

clients-11, independent tester of the clients (a model).

## How it showed

A client that was created before `multiprocessing` forked never returned from a call in the child.

## Cause

A child has no copy of the event loop's thread, and nothing checked for that before waiting.

## Fix

`Client` has a thread and a session for each process id, as the OpenAI transport already had. `LoopThread` refuses an
operation if its thread does not run, so an inherited stream raises.

## Other attempts and options

The child keeps a reference to the parent's session on purpose. Closing it there would remove the parent's sockets from
the epoll instance that both share.

## Test

`tests/unit/client/test_disconnection.py`: `test_blocking_client_works_in_both_processes_after_a_fork`.

## Cost

One `getpid` call for each use. Not measured.
