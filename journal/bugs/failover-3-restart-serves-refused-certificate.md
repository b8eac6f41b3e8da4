# failover-3: A restarted process serves the certificate that its router had refused

## Found by

failover-3, independent tester of the fixes to the ledger nodes and the router's runtime (a model).

## How it showed

After an expired public certificate was refused, one process crashed, and its replacement served that certificate.

## Cause

Each new process reads the files, and the accepted certificate is only in the memory of the running ones.

## Fix

The supervisor owns a file in memory, to which its processes append the certificate files that they accept. A new process
starts from the last version, and treats the present files as a renewal. The same cause kept a router process from starting
at all after a refused node certificate, and made a ledger node's restarted service serve a refused one. Both are fixed.

## Other attempts and options

Refusing to start would also take the process's journal copies out of service. That was rejected without a trial.

## Test

`tests/integration/test_restarted_certificates.py`. Its three cases fail without the fix.

## Cost

A change that needs a restart now needs one of the whole router or node. Replaced keys stay in its memory until then.

The first version used `os.memfd_create`, which the deployment guide's Python lacks, so no router started there. The CI's run
on that Python showed it.
