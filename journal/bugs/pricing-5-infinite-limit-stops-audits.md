# pricing-5: `inf` in a model's entry stopped all audits

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With `max_mean_margin = inf` or `max_tokens_per_second = inf`, the auditor only logged `audits wait`, and `status` exited with 0.

**Cause.** TOML has `inf`, and JSON does not. The routers sent `null`, which the auditor could not decode.

**Fix.** The configuration refuses any number of an entry that is not finite, whatever its field. MessagePack for the auditor would have left the
other readers of that JSON, and a bound on each field would miss the next one. `status` also reports a sample that has waited for 10 minutes, whatever
stopped the auditor.

**Test.** `test_number_of_a_model_that_json_cannot_encode_is_an_error` in `tests/unit/router/test_config.py`, and
`test_status_has_an_error_once_a_sample_has_waited_for_longer_than_the_retention` in `tests/integration/ledger/test_worker_audits.py`.

**Cost.** Such an entry must be corrected before the upgrade.
