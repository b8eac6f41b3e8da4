# clients-17: through a transport, a read by id ended empty when its router died

## Found by

clients-17, independent tester of the clients (a model).

## How it showed

A response was read with `starting_after` during its prefill, behind a proxy that ends a cut body normally. The reader
got no event and no exception.

## Cause

A read after the last event gets no event, so both transports took any GET without events for finished.

## Fix

The router marks that case with the comment `: end`. The transports take only a last event or that comment for the end,
and otherwise resume.

## Other attempts and options

Asking for the response's status afterwards would not show whether the cursor is past the last event.

## Test

`tests/unit/client/test_disconnection.py`: `test_transports_resume_a_read_by_id_that_is_cut_before_its_first_event`.

## Cost

Against a router of 0.3.0, a new transport that resumes after the last event raises after its retry timeout. Upgrade the
routers first.
