# inference-1: a build without stop tokens was admitted

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** On build 8646, answers ran to `max_tokens` and audits convicted the worker. An auditor on that build convicted a correct worker.

**Cause.** The stop tokens are read from the bias of `ignore_eos`, which that build leaves empty. Only the probe compared them with the entry, and it
ran only for servers that could not be inspected.

**Fix.** `list_stop_tokens` refuses an empty list, for the worker, the auditor and `fingerprint`. The [probe of every server](../llama-admission.md)
compares the list with the reference.

**Failed attempts and rejected options.** Taking the stop tokens from the entry would admit these builds, but their `ignore_eos` has no bias either.

**Test.** `test_build_that_lists_no_stop_tokens_is_refused`, `test_inspected_server_is_probed_too`,
`test_scorer_refuses_what_would_fail_honest_workers`.

**Cost.** Builds 8224 and 8646 cannot serve. Each start takes the time of a probe.
