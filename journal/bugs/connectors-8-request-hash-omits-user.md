# connectors-8: the request hash omitted `user`

**Status.** Fixed from cluster version 3 on.

**Found by** an independent tester of the clients (a model).

**How it showed.** Two requests with one `Idempotency-Key` and different `user` both got the first user's answer.

**Cause.** The hash had neither `user` nor `safety_identifier`.

**Fix.** From cluster version 3 on, it has the user's label if there is one, as it has [`strict`](apps-11-request-hash-omits-strict.md).

**Test.** `test_key_of_another_user_conflicts` in `tests/unit/api/test_stored_digests.py`.

**Cost.** A request with `user` that was accepted before `upgrade finalize`, and is repeated with its key after it, gets 409.
