# failover-3: A restarted process serves the certificate that its router had refused

Status: open

## Found by

failover-3, independent tester of the fixes to the ledger nodes and the router's runtime (a model).

## How it showed

After an expired public certificate was refused, one process crashed, and its replacement served that certificate.

## Cause

Each new process reads the files, and the accepted certificate is only in the memory of the running ones.

## Fix

None yet. It needs the supervisor to keep the last accepted pair for its children.

## Other attempts and options

Refusing to start would also take the process's journal copies out of service. That was rejected without a trial.

## Test

None.
