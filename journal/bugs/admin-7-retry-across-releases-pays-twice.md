# admin-7: a keyless retry between 0.5.0 and 0.6.0 paid twice

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With a `name` in a Responses input message, a call whose attempts reached both releases cost 40 credits instead of 20.

**Cause.** 0.5.0 drops unknown fields of nested objects. 0.6.0 decodes some of them, and its digest has every field that is set.

**Fix.** At cluster version 1, the digest has only 0.5.0's nested fields. From version 2 on, no 0.5.0 router exists, and it is that of 0.6.0.

**Failed attempts and rejected options.** Omitting those fields at every version would have moved the bug to the upgrade from 0.6.0.

**Test.** `test_nested_field_that_0_5_0_drops_counts_only_from_cluster_version_2` in `tests/unit/api/test_stored_digests.py`.

**Cost.** The two earlier releases disagree, so no digest matches both. For such a body, the attempts stay unlinked between this release and a 0.6.0 that was never finalized, and across the moment when version 1 ends.
