# release-1: a router does not start without a writable `/dev/shm`

Status: open

**Found by** an independent tester of the last fixes (a model).

**How it showed.** With a read-only `/dev/shm`, a plaintext router failed with a traceback. With a full one, a crashed
process with TLS exited with 2 at each restart, and its error named `data_dir`.

**Cause.** The fix of [failover-3](failover-3-restart-serves-refused-certificate.md) keeps the accepted certificates
there.

**Fix.** None yet. `os.memfd_create` needs no directory, but the deployment guide's Python lacks it. A directory on disk
would store the private key there.

**Test.** `test_release_1_router_starts_without_a_writable_shared_memory_directory`, expected to fail.

**Cost.** None.

**What remains.** All of it.
