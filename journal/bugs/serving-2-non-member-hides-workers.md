# serving-2: the fix of partitions-3 missed processes without an open segment

**Found by** an independent tester of the fixes to routers and clients (a model).

**How it showed.** Three routers with 4 to 12 processes were low on disk space. A stream's worker was killed, and the stream ended
as `no_replacement` beside an idle worker, in 3 of 12 runs.

**Cause.** [That fix](partitions-3-leader-refuses-workers.md) looked only at the process's own segments. The other processes still
hid their pools and refused workers.

**Fix.** A process also serves while a live peer leads a stream.

**Rejected option.** Serving whenever another router is alive would keep workers on two routers that can commit nothing.

**Test.** `test_every_process_accepts_workers_for_a_running_stream_although_no_segment_can_open`.

**Cost.** One pass over the peers for each published load, while no segment can open.
