# callers-6: a dropped native stream was reported only at a garbage collection

Status: fixed

**Found by** an independent test of the clients (run by a model).

**How it showed.** A read failed before the receipt, behind HAProxy. The program dropped the stream and stayed idle. No client sent a report within 60 s, and 304 credits stayed charged.

**Cause.** The errors of the attempts are in reference cycles that include the stream. JavaScript has only its `FinalizationRegistry`.

**Fix.** A request without a receipt is reported after 30 s without a read. A later read sends it with a new key. A `background` request keeps its key, because no report would stop its first run.
In the first case, all three clients are now refunded in full.

**Rejected options.** Breaking the cycles would not help JavaScript, or a program that keeps the error. Reporting at once would spend the refund budget of a program that reads again, where the same key costs nothing.

**Test.** `test_request_without_a_read_is_withdrawn_and_a_later_read_has_a_new_key` and `test_javascript_stream_without_a_receipt_is_reported` in `tests/unit/client/test_report_delivery.py`.

**Cost.** A program that reads again after over 30 s gets a new answer, and the refund of the first uses its budget.
