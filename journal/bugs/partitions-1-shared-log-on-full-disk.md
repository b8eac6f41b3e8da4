# partitions-1: one full disk kept a deleted prompt, although all routers were up

**Found by** an independent tester of the router's core (a model).

**How it showed.** Each router had answered a request. One disk filled, and a response was deleted. Its prompt was still in
that disk's log 75 to 120 s later, in 4 of 4 runs.

**Cause.** The fix of [operations-11](operations-11-full-disk-keeps-text.md) released only the log of a segment with a
deletion. Segments share log files, so any other segment that closed on the full disk kept the file. Its tests had one segment.

**Fix.** After 20 s of failed writes, a process releases the log of every closed segment whose archive two other routers
have stored, by the rule of [storage-1](storage-1-full-disks-release-all-logs.md). It asks them with `ItemsErased.requests_reply`.
That also removes ordinary prompts after their settlement.

**Rejected options.** A flag in `SegmentClosed` needs no request, but processes keep and pass on that notice, so it could be
taken for another holder's. Periodic reports for all closed segments would double the traffic of a healthy cluster.

**Test.** `test_deleted_prompt_leaves_a_log_file_that_it_shares_on_a_full_disk`.

**Cost.** The first version caused [serving-3](serving-3-two-released-logs.md), whose fix narrows the rule. A process that restarts on its full disk has no copy of those segments, and fetches them from the two others. Each
write of the catalog builds a set of the closed segments.
