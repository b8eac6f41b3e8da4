# inference-11: a second download ended the first worker

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** Two workers shared a model directory. The one that finished first exited, because its model file had changed.

**Cause.** The slower worker kept writing the same bytes to the renamed file, which changed its times.

**Fix.** A download writes only while its file still has the partial name.

**Failed attempts and rejected options.** A lock would make a worker wait for one that is stopped, or has the slower connection.

**Test.** `test_slower_download_does_not_write_to_the_completed_file`.

**Cost.** Two `stat` calls and a flush for each received chunk.
