# credits-2: a forced function had the request hash of `allowed_tools`

**Status.** Fixed from cluster version 3 on.

**Found by** a review of the source (by a model).

**How it showed.** A request that forced a function, and one whose `allowed_tools` required only that function, got the same answer under one idempotency key. So the first could get several calls.

**Cause.** [apps-7](apps-7-forced-function-is-called-repeatedly.md) limited a forced function to one call, and left the hash as it was.

**Fix.** From cluster version 3 on, the hash of that `allowed_tools` has one more field. With `parallel_tool_calls: false` the two mean the same, and keep one hash.

**Failed attempts and rejected options.** Changing the forced function's hash would give 409 to the far more common request across `upgrade finalize`. Changing either at once would do so between two releases.

**Test.** `test_key_of_a_forced_function_conflicts_with_a_choice_that_allows_several_calls` in `tests/unit/api/test_tool_calls.py`.

**Cost.** Such an `allowed_tools` request that was accepted before `upgrade finalize`, and is repeated with its key after it, gets 409.
