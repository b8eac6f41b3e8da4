# Streams that only some workers can serve

## Problem

A worker ignores a field of a request that it does not know. So an earlier worker would answer a request for JSON with prose, and be paid. Volunteers
upgrade when they like, so a fleet stays mixed for months. Acceptance promises capacity, and that capacity must be on workers that can do the job.

## Design

`hello` lists capabilities by name. A stream needs at most one, which is journaled with its request and appended to its pool key. Each pool has a `CapablePool` for each
capability, which is advertised under that key. Gossip, the search for a slot, remembered denials and the counts that decide an interruption all go by the
key, so they needed no change. A router of 0.5.0 has no such pool, and is never asked. Its leader would not know the field, so such requests wait for cluster version 2.

The parent pool still grants every slot, with the other workers excluded. While the fleet is mixed, the capable workers keep their own share of headroom, also against
ordinary requests. That costs no capacity in a mixed pool: those slots are part of the parent's headroom.

An ordinary request pays one comparison when it is granted a slot, and one addition whenever a capable worker's free slots change. Everything else is computed at a heartbeat or for a request that needs it.
A process without capable workers advertises nothing more; one with them advertises a second load for each model.

## Options that we rejected

None of them was built.

| Option | Why not |
|---|---|
| Separate pools for capable and other workers | Every ordinary request would have to choose between two pools, and fair shares, standbys and rebalancing would be divided too. |
| A second full pool over the same workers | It doubles the accounting of every ordinary request once all workers have upgraded. |
| Only a condition in `is_eligible` | Admission would count slots that the stream cannot use. A waiting handoff would also reserve the next free slot of every worker, and so block all new requests. |
| The model's entry requires the capability | The operator would have to drop all earlier workers to offer the feature. |

## What remains

- A wallet's fair share is that of the whole pool, so one wallet can take all capable slots while they are few.
- A denial for lack of capable slots does not spare the next such request its search. A denial of the whole pool does.
- Rebalancing ignores capabilities, and `nobleflow status` does not count capable workers.
- Excluding the other workers costs time in proportion to their number, for each one that placement tries.
