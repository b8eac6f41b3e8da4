# operations-14: With a public certificate, the operator's commands reached no router

## Found by

operations-14, independent tester of the operator's tools (a model).

## How it showed

With the guide's variables, `status`, `volunteer list` and `segment show` exited with 3.

## Cause

`tls_ca_file` replaced the system's authorities, and the admin routes are on the port that has the public certificate.

## Fix

Towards routers, the commands trust `tls_ca_file` and the system's authorities. Links to the ledger still trust only the
file.

## Other attempts and options

A second option for the public authority would leave the guide's setup broken by default.

## Test

`tests/unit/network/test_certificates.py`: `test_operator_trusts_the_node_authority_and_the_system_authorities`.

## Cost

The admin token now also goes to a server that has a publicly signed certificate for the router's name.
