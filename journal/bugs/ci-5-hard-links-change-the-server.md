# ci-5: a second installation made a worker probe its server again

Status: fixed

**Found by** a full run of CI, in which `test_worker_resumes_a_download_over_https_and_runs_its_server` failed.

**Cause.** CI installs llama-server into a second checkout while the tests run. micromamba linked the same files from its cache, which changed their `ctime`. The worker rightly took that for a change of its program.

**Fix.** The script copies the files. The test is unchanged.

**Cost.** 0.9 GB for each checkout.
