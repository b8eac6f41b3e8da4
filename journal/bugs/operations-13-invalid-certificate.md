# operations-13: An expired certificate replaced the valid one

## Found by

operations-13, independent tester of the operator's tools (a model).

## How it showed

After a renewal with an expired pair, handshakes failed on the client, worker and ledger ports.

## Cause

Only a router's node certificate was verified. For the others, it was enough that the key matched.

## Fix

`RenewalValidator` checks every renewal: the certificate is valid now, shares a name with the one in use, completes a
handshake, and is still trusted if the one in use is. Files that change during the check are checked again.

## Other attempts and options

Requiring a known authority would refuse valid renewals: clients may trust an authority that the router does not know. A
ledger service knew none until [runbook-2](runbook-2-ledger-installs-untrusted-certificate.md).
A process that starts has no earlier certificate, and serves what the files hold.

## Test

`tests/unit/network/test_certificates.py`.

## Cost

Changing all names of a certificate at once needs a restart. So does a move from an authority of the system to one that
is not in `tls_ca_file`.
