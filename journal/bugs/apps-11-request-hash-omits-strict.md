# apps-11: the request hash omitted `strict`

**Status.** Fixed from cluster version 3 on.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A strict request with the key of a lenient one got that one's call, which violated `uniqueItems`, instead of 409.

**Cause.** The hash used the tools as the chat template gets them, which is without `strict`.

**Fix.** From cluster version 3 on, it also has the names of the strict tools, if there are any.

**Failed attempts and rejected options.** Hashing them at once would give 409 to the retries of strict requests between two releases, and a rolling upgrade causes such retries.

**Test.** `test_key_of_a_lenient_request_conflicts_with_a_strict_one` in `tests/unit/api/test_tool_calls.py`.

**Cost.** A strict request that was accepted before `upgrade finalize`, and is repeated with its key after it, gets 409.
