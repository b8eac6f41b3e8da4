# One state machine for the caller

## Problem

Whether a caller pays, and when its stream ends without it, was decided by 12 booleans of `Caller`, a copy of one of them in
`Subscriptions`, and expressions in `StreamLeader` that combined them. Each billing bug had added a flag. The class had no unit
test, and nobody could list its states. A design review ranked this first, and the refund of
[callers without a receipt](callers-without-a-receipt.md) was about to add a further flag.

## Options

| Option | Outcome |
|---|---|
| One enum for the product of all states | Not built. 9 × 6 × 4 states, most of whose rows would repeat each other. |
| Two tables, for the receipt and the reader's presence, as the review proposed | Presence has no memory: it is a function of the subscriptions, so it became an input. The memory was in the close and the slot. |
| **Three tables (receipt, close, slot) in one class** | Chosen. A row gives the next state and the type of the record to propose. |

The kind of request (streaming, buffered, background) is part of the receipt's state. That removed combinations that the flags
allowed, such as an `ACKNOWLEDGE` that is committed but not proposed. One boolean remains, for a call that its transport has ended.
`Subscriptions` reads the receipt's state instead of keeping a copy. `StreamState` still has what has committed.

The close and slot tables can both ask for an `UNREAD` in one step. They set no flag for it: `update_presence` applies both and
builds one record. That is why `CLOSED` and `REVOKED` exist beside `CANCELLING` and `OPEN`.

## The comparison with the old class

Commit 388427cb has the old class. Before it was deleted, both ran in two ways.

| Comparison | Runs | Result |
|---|---|---|
| Both classes in one leader. The old one got each event as the old leader gave it; records, predicates and the chosen end were compared after each. | 1,173 simulation tests: all but the journal's and the fleet model's | 24,490 callers, 821,673 comparisons, no difference |
| The same | 610 random seeds: 400 `clients`, 150 `faults`, and 20 each of `overload`, `workers` and `lasting` | 4,051 callers, 229,540 comparisons, no difference |
| The old and the new tree, each by itself: a digest of every record that a leader appended, with its time. This also covers the changes of the leader and the subscriptions. | The same seeds | 86,879 records, 610 equal digests |

Ten of the tests failed, and the same ten failed on the old tree, because they assumed that a keyless retry joins its first attempt.
No run reached `BUFFERED_MISSED`, a missed receipt during a background stream's `ACKNOWLEDGE`, or a close in `REVOKED`. Only
`tests/unit/streams/test_caller.py` covers those; it applies every event in every state.

One difference is deliberate, and no run reached it. If a background `ACKNOWLEDGE` commits after an `UNREAD` was proposed to revoke
it, the old class released the receipt. The table has no such row, so the receipt stays withheld.

## CPU

CPU time of one call on a warm cache, in nanoseconds. The trees alternated three times on a busy machine.

| Call | Old | New |
|---|---|---|
| Creating the caller | 1,695, 1,408, 1,338 | 1,468, 1,577, 1,859 |
| Updating the billing before the first token, several times in each request | 5,816, 4,916, 5,032 | 3,308, 3,006, 3,568 |
| The same afterwards | 3,041, 3,550, 2,864 | 2,900, 2,499, 2,751 |
| A reader's request | 215, 226, 269 | 180, 175, 191 |

An ordinary stream consults no table once it is billed. Most of the gain is from scanning the subscriptions once instead of
three times. It is a few microseconds of a request, too little for a benchmark to show.

**A wrong guess.** The review expected 150 lines fewer. The tables and their enums made the code 210 lines longer.

## Key and close policies

Four fields of the request described its key and its close, and `Caller`, the leader and admission each combined them differently.
The API now computes a `KeyPolicy` and a `ClosePolicy`. `OPEN` stores the request, so this changed the journal's format.

| Option for stored requests | Outcome |
|---|---|
| Keep the stored fields, and derive the policies on each access | No new format, but the API would still set four fields whose combinations are mostly invalid. |
| Ignore the old fields | A key that a router had derived would count as the application's, and hold its credits for the resume window instead of 3 s. |
| **Decode the old fields, and convert them in `old_formats.py`** | Chosen. |
