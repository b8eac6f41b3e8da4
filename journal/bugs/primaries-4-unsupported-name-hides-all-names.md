# primaries-4: an x400Address or ediPartyName entry hides all names of a certificate

Status: open

**Found by** an independent tester of the fixes to the ledger nodes (a model).

**How it showed.** A valid renewal that added such an entry was refused. If the certificate in use had one, a
certificate for another host was installed, and clients failed. Both happened in 2 of 2 runs.

**Cause.** The fix of failover-4 is incomplete. `cryptography` raises `UnsupportedGeneralNameType` for such an entry,
and `_list_names` in `network/certificates.py` then returns an empty list.

**Fix.** None. No fix was tried, for lack of time.

**Test.** `test_primaries_4_renewal_compares_host_names_despite_an_unsupported_name`, expected to fail for both entry
types and both results. It passes without the entry.

**Cost.** None.

**What remains.** Installing a certificate that adds such an entry needs a restart, and the names of its successor are
not checked.
