# rewrites-8: the probe after a restart of llama-server interrupted answers

**Status.** Fixed for a server that the worker can inspect. Any other is probed again, as in release 0.6.0, because nothing else shows that it is unchanged.

**Found by** an independent test of the unreleased fixes (run by a model).

**How it showed.** The only worker's server was killed during an answer and started at once. The worker returned after 12.7 and 13.7 s instead of about 4 s, and the answer ended as `no_replacement`.

**Cause.** [Probing every server](../llama-admission.md) also applied to each restart of one that had already passed.

**Fix.** While a worker runs, it remembers each passed probe with the fingerprint and the server's configuration: the status of its executable and libraries, its arguments, environment and working directory.
The port, the save directory, the API key and systemd's identifiers are omitted, because they change at each start. A program file that is newer than the process makes the configuration unknown.

**Failed attempts and rejected options.** We first required equal sets of libraries. Our test passed, but the real case did not: MKL loads five libraries at the first prompt, so a restarted server has fewer.
A subset now suffices if all remembered files are unchanged. A further library, such as a GPU's, causes a probe. Comparing only the fingerprint would admit another build. Storing the result on disk would outlive a change of the hardware.

**Test.** `test_inspected_server_is_probed_again_only_if_it_has_changed` in `tests/integration/llama/test_probe.py`.

**Cost.** One `stat` for each library. Only Linux lists the libraries, so elsewhere a library that is replaced without its executable is not noticed until the worker restarts.
