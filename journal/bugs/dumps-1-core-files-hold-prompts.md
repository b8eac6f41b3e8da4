# dumps-1: a core file of a router or worker could hold prompts

Status: fixed

**Found by** a review of the shipped units (a model). Only the auditor's unit and the routers' grammar processes disabled core files. No crash was staged.

**Cause.** A core file has the process's memory, and no deletion reaches it. A worker's llama-server can be crashed by a prompt.

**Fix.** Every `nobleflow` command sets its hard limit for core files to 0, and empties its `coredump_filter`, because Linux ignores the limit if `core_pattern` is a pipe.
Child processes inherit both. `LimitCORE=0` in the units would have covered neither pipes nor volunteers who run the worker by hand.

**Test.** `tests/integration/test_core_files.py`.

**Cost.** No core files for debugging, also of the PostgreSQL server that a ledger node starts. Windows, and a llama-server that the volunteer has started, are not covered.
