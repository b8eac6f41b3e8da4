# release-1: a router did not start without a writable `/dev/shm`

**Found by** an independent tester of the last fixes (a model).

**How it showed.** With a read-only `/dev/shm`, a plaintext router failed with a traceback. With a full one, a crashed
process with TLS exited with 2 at each restart, and its error named `data_dir`.

**Cause.** The fix of [failover-3](failover-3-restart-serves-refused-certificate.md) kept the accepted certificates
there. aiofastnet's own TLS engine also writes each peer's certificate to a temporary file, which routers had directed
there since 0.3.0.

**Fix.** The certificates are in files from libc's `memfd_create`, which need no directory. Routers use
aiofastnet's other engine, Python's `ssl`, wherever they verify a peer.

**Failed attempts and rejected options.** `os.memfd_create` is missing in the deployment guide's Python. With
`memfd_create` alone, the restarted process ran, but no peer could complete a handshake with it, so it had no quorum.

**Test.** `tests/integration/test_temporary_directories.py`. Both cases fail without the fix.

**Cost.** The connections that a router dials use the slower engine, and the switch is a private attribute of
aiofastnet.
