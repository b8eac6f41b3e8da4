# Ledger nodes with old or empty disks

This is the design of cluster version 1. [An election](ledger-failover-election.md) replaces it from version 2 on.

## Problem

Patroni promotes any node that etcd's `/sync` key lists, and assumes that its disk has what it once flushed. An earlier
prototype lost about 4,400 acknowledged writes when all nodes were killed, one standby came back a minute old and the other
came late. It never touched etcd's own data, which has the same flaw: a member with a rolled-back disk votes again with a
log that it has forgotten, and one with an empty disk panics.

## Options

| Option | Why not, or why |
|---|---|
| Set Patroni's `nofailover` tag until a node has caught up | It leaves etcd exposed. A rolled-back member and a stale one form a quorum whose `/sync` still lists the stale node, which never restarted and so has no tag. |
| Detect the rollback, from a counter on the disk or at the peers | Nothing on the disk can show it, and the peers that could are the ones that are down. |
| Keep etcd's data and repair it when it fails | Two paths, of which the dangerous one almost never runs. |
| **Discard etcd's data at every start** | One path, which every restart exercises. etcd holds nothing that the databases cannot rebuild. |

A node starts with only its status endpoint, and then does one of two things.

1. **It joins**, if the other two have an etcd quorum and `/sync` no longer names it. It rewrites `/sync` to fail any
   delayed write that would name it, then removes and adds its etcd member. Patroni lists it again only after catching up.
2. **All three found a new etcd cluster.** A running node stops for this if both peers have restarted, or if every node in
   `/sync` has. Each replays its WAL in isolation, and the highest timeline and position becomes the only name in `/sync`.
   The cluster token consists of the three random attempt ids. An attempt enters one formation only, so two competing
   formations cannot both get a quorum.

Patroni has no `bootstrap` section and so cannot create a database. The gate does, if all three report being empty.

The price is availability: with one node down, a restart of a second stops the ledger until the third is back, even if no
disk lost anything. The journal makes the same choice. No override is needed, because an empty replacement counts as present.

We let PostgreSQL find the end of the WAL, by starting it as a standby without a source. `pg_controldata` knows only the
last checkpoint, and `pg_waldump` would have needed our own handling of timelines. This argument was not model-checked.

## Evidence

`benchmarks/ledger_fault_soak.py` gives each node its own random sequence of kills, power losses, pauses and partitions,
which also hit recoveries in progress, and lets one node per round return old or empty. In 42 rounds with four seeds nothing
acknowledged was lost or doubled, and every round recovered by itself, within 5 to 24 s in the 27 rounds that we timed.

## What failed on the way

- **Our own unsynced write.** A power loss soon after the first start zeroed the end of `postgresql.base.conf`, and the node
  never started PostgreSQL again. Two full-cluster workloads showed it as a 15 s outage at the *next* fault; the soak
  had missed it. Patroni does not sync its files
  either, so every start now rewrites all of them. Clones are renamed into place for the same reason.
- **Patroni does not give up on missing WAL.** A standby whose segment is gone waits for ever. Slots do not help, since an old
  disk is behind its own slot, so there are none, and a standby that makes no progress for 8 s is cloned again.
- **`pg_basebackup` can count as a synchronous standby** while the list is `*`, if it uses a slot (by reasoning, not observed). It runs with `--no-slot`.
- **A new etcd cluster reports version 3.0.0** until all members have responded. Patroni then picks an API that no longer exists and exits.
- **The isolated replay hung** at first: SIGTERM is PostgreSQL's smart shutdown, and the ledger service had already connected.
- **An uncaught driver error in the watchdog ended a node**, and with all three required, the ledger. An unexpected error now
  only sends the node back to the gate.

## A diverged copy beside an empty one

A former primary gets its successor's history file before it is rewound. PostgreSQL then refuses to replay it. When all nodes lost power in that
state while the third was being cloned, only one copy was readable, and the ledger stayed down.

| Option | Verdict |
|---|---|
| Always replay with `recovery_target_timeline=current` | Unsafe. A standby whose last restart point precedes a failover would hide the commits that it has acknowledged since. |
| Do that only after the refusal | Unsafe. An interrupted `pg_rewind` can cause the same refusal, and that half-copied database could become the primary. |
| **An unreadable copy reports the last timeline that it can have followed** | Chosen. It is never promoted, and blocks nothing if a readable copy is on a later timeline. |

The first two were rejected by reasoning. If the empty disk was the only one on the later timeline, the operator must still decide.
