# runbook-2: a ledger service installed a certificate of an untrusted authority

Status: fixed

**Found by** an independent tester of the upgrade and the runbook (a model).

**How it showed.** After the renewal, ledger commands failed and a restarted router had no ledger.

**Cause.** The service did not know the cluster's authority, which the fix of operations-13 had left as a limit.

**Fix.** A renewal is installed only with evidence that clients trust it. The service reads `NOBLEFLOW_TLS_CA_FILE`, which the shipped unit sets, and applies the rule of the routers.
If no known authority trusts either certificate, the renewal must have the issuer of the one in use: the same name and the same authority key id.

**Failed attempts and rejected options.** The first fix only read the variable, and left a service without it unprotected. Requiring the same issuer everywhere would refuse the documented
change of the authority. The name alone is not enough, because the guide's commands give every authority the same one. `SSL_CERT_FILE` in the unit needs no code, but replaces the bundle of the system.

**Test.** `test_ledger_service_refuses_a_renewal_of_an_unknown_authority` and `test_node_without_a_ca_file_accepts_only_the_issuer_of_the_certificate_in_use`, which failed before the second fix.

**Cost.** Without the variable, a change of the private authority or of its intermediate needs a restart. The log says so at once, and the old certificate stays in use.

The test of a change of the authority had run its ledger without the variable, and so relied on this bug. It now sets it, as the shipped unit and the runbook do.
