# primaries-4: an x400Address or ediPartyName entry hides all names of a certificate

**Found by** an independent tester of the fixes to the ledger nodes (a model).

**How it showed.** A valid renewal that added such an entry was refused. If the certificate in use had one, a
certificate for another host was installed, and clients failed. Both happened in 2 of 2 runs.

**Cause.** The fix of failover-4 is incomplete. `cryptography` raises `UnsupportedGeneralNameType` for such an entry,
and `_list_names` in `network/certificates.py` then returns an empty list.

**Fix.** `_list_names` reads the DNS names and IP addresses from the certificate's DER encoding, and skips all other
entries, which no client compares with its host. Nothing else was tried.

**Test.** `test_renewal_compares_host_names_despite_an_unsupported_name`.

**Cost.** A DER parser of 15 lines.
