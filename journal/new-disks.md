# Progress with two new disks

Two members with new disks ignore each other's reports, so that [wiped former members](bugs/consensus-1-former-members.md)
decide nothing. That stopped three kinds of run in which only one disk was lost at a time.

## A segment that never committed
It exists only on a backup of A, and B and C have had their disks replaced. To these three, that is the same as a segment
that has replaced all of them, so they may neither elect a leader nor write a tombstone. But in both cases they may drop it.

Each member records a commit together with the first entry that follows one. A stream's acceptance always does, because it
waits for the commit of its intent. Without that record, and if the cluster does not list the segment as retained, A drops it
after 4 to 8 s. B and C follow once A is silent, and cannot introduce it to A again.

## A disk that recovered while a change was pending
The next generation names its predecessor. If the proposal is of the present term, nobody has decided it: its leader has
not, and an earlier decision would be in that leader's log. The recovery then counts in the next generation too.

## The same, after an election
No safe system advances here. A proposes {A, B, D}, and B wins the next term with the vote of C. C stores the proposal.

| | Run 1 | Run 2 |
|---|---|---|
| C's acknowledgement | B loses its disk before it arrives. | B decides the change. A and C are paused. B and D add E, later F, and are replaced. B is wiped. |
| Then | B recovers from A and C, which decide the change. D loses its disk. | The same, cut off from E and F. |

A, B, C and D have the same disks and messages in both runs. Progress in run 1 is a second answer in run 2, in which no
present member has lost anything. So a second disk that is lost before B has recovered in the new generation makes the
segment wait.

## The model
Release 0.3.0's model allowed one lost disk at a time, and required progress in every state. The mode `old_disks` is that
model. The mode `new_disks` allows any number, and requires progress in the same states as before, except for two new disks
after such a recovery (`has_ambiguous_recovery`).
