# connectors-14: the Python transport ignored a close during its backoff

Found as connectors-14 by the independent tester of the clients, connectors and web page (a model).

## How it showed

`stream.close()` returned at token 11 during an outage of 0.8 s. The reader reconnected, and all 500 tokens were
charged. Without an outage, such a close made the reader raise `AttributeError`.

## Cause

The close ended the connections but not the read, and its report was sent only once to each router. The JavaScript
transport stopped, but ended the body normally instead of with `AbortError`, and lost its report too. Both native
clients already end their backoff.

## Fix

A close cancels the read, which raises, and only then closes the connections. Both transports repeat an unanswered final
report in the background until the retry timeout.

## Failed attempts and rejected options

Ending the read alone stopped the charge, but left the credits reserved, as they would be for the 5 minutes of the
resume window.

## Test

In `tests/unit/client/test_disconnection.py`: `test_close_ends_a_read_of_the_transport_and_is_reported` and the
JavaScript test after it.

## Cost

During an outage, a closed call sends each router up to ten more small requests. They keep no process running.
