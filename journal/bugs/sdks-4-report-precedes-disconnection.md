# sdks-4: the native Python client's close report overtook its request

**Found by** an independent tester of the clients (a model).

**How it showed.** Another task closed a stream just after its first read began, on a busy event loop. The credits stayed reserved
after 22 of 24 such closes.

**Cause.** `aclose` sent the report, and the connection closed an iteration later. The report found no stream. The router then
accepted the request, and wrote the receipt to the open connection.

**Fix.** The report starts once the connections are closed.

**Rejected option.** Closing the attempts from `aclose` while another task reads them would raise `CancelledError` in that task.

**Test.** `test_native_stream_disconnects_before_it_reports_its_close`.

**Cost.** The first version caused [reads-1](reads-1-interrupted-read-loses-report.md).
