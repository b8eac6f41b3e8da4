# One ledger node as one process group, with one secret

## Signals to the group

Fault tools kill and pause a node by its process group. Patroni starts the postmaster in a new session and each backend calls
`setsid()`, so such a signal left a working primary behind.

| Option | Result |
|---|---|
| Parent-death signal | Patroni's launcher, the postmaster's parent, exits at once. It does nothing for a pause. |
| PID namespace | Needs privileges, and does nothing for a pause. |
| A seccomp filter that turns `setsid()` into a no-op | PostgreSQL cancels a query by signalling the backend's group, which would break. Not tried. |
| **A guardian outside the group** | It is Patroni's parent and a subreaper, so `waitpid` tells it of every stop, continuation and death, and it repeats them on all descendants. No polling and no privileges. |

It also means that PostgreSQL never runs without Patroni. The guardian holds the data directory's lock until it has reaped
the last process, so an immediate restart waits instead of colliding with an orphan.

**We had not asked what happens when the guardian itself is killed.** The independent check did, in 2 of 16 runs. Patroni
and PostgreSQL kept running, the node started second copies for ever, and in one run an orphan's shared memory made the
database look unreadable, which kept the whole ledger down. The node's process is now a subreaper too and kills whatever
is left between two attempts, and a guardian's command dies with it.

## Running as root

PostgreSQL refuses root, and an interpreter or a test directory below `/root` is unreachable for anyone else. A user namespace
that maps root to another id worked, but the server would keep root's write access to every file. We switch to `nobody` and
add `CAP_DAC_READ_SEARCH` only if a path needs it. `access(2)` ignores that capability unless `no_setuid_fixup` is set.

## Authentication and rotation

etcd's peer port authenticates only by certificate, so all internal ports use mutual TLS, on loopback too. The authority's key is
derived from the cluster secret: there is nothing to distribute, and no password in the database that a rotation would have to change.

etcd loads its authorities once, so each rotation step is a rolling restart, which the nodes order among themselves. They queue
the steps, because trust holds only between neighbouring steps. With all three steps written within 8 s under load, the nine
restarts took 126 s and the longest outage was 0.9 s.

A node that crashes during such a rush starts at the last step and cannot talk to the others. The first remedy was a 60 s timeout
(75 s outage in a trial), which would also have restarted the last two nodes while the third was merely paused. Now the others
follow only when the silent peer answers to the newest secret: 17 s.
