# runbook-2: a ledger service installed a certificate of an untrusted authority

Status: open

It is fixed only for a service that has a `tls_ca_file`.

**Found by** an independent tester of the upgrade and the runbook (a model).

**How it showed.** After the renewal, ledger commands failed and a restarted router had no ledger.

**Cause.** The service did not know the cluster's authority, which the fix of operations-13 had left as a limit.

**Fix.** It reads `NOBLEFLOW_TLS_CA_FILE`, which the shipped unit sets, and applies the rule of the routers.

**Failed attempts and rejected options.** Requiring the same issuer needs no setting, but would refuse the documented
change of the authority. `SSL_CERT_FILE` in the unit needs no code, but replaces the bundle of the system.

**Test.** `test_ledger_service_refuses_a_renewal_of_an_unknown_authority`. `test_runbook_2_*` in
`tests/known_issues/test_operator_issues.py` shows the open case.

**Cost.** A service that is started without that variable or `--tls-ca-file` still cannot judge a private authority.
Requiring the same issuer only there would still refuse a valid change of the authority, and let the old certificate expire.

That breaks no promise: the certificate is valid by all that such a service is configured with, and the runbook names
the variable.
