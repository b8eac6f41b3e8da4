# callers-9: JavaScript's `resumeStream` took `after: "12"` for offset 120

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** As a lead from the code. In a test, a resume after "1" skipped the rest of the text without an error.

**Cause.** `after + 1` concatenates a string, which is what browser storage returns.

**Fix.** `after` is converted to a number, and a value that is no offset throws.

**Test.** `test_read_returns_contiguous_text_or_throws`.

**Cost.** None.
