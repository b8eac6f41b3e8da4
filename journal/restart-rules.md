# Restart rules: every disk is suspect

## Problem
Raft assumes that a disk keeps what it synced. A replaced disk or a restored backup does not, and the member cannot
tell. A disk id misses the restored backup, and so does a boot counter on the disk. We treat every restart as a possible
loss. The cost: one member down plus another restarting stalls a segment, unless the first has been
[replaced](member-replacement.md).

An earlier prototype model-checked the rules (235 million states). Its first version let a recovering member vote in a
unanimous election without a term exchange, and the checker found three ways to lose a committed entry. It also produced
a counterexample for each weaker reading of the corrected rules. `src/nobleflow/journal/README.md` states the rules.

## Do the tests notice a weaker rule?
`tests/simulation/journal/test_restart_rules.py` scripts those counterexamples against the production code, up to the
step that the rule forbids. We weakened a copy of the code in 21 ways, one at a time, and ran that file and 150 seeds of
the random simulation. The unchanged code passes both.

| Weakening | A test that fails (`test_` omitted) | Failing seeds |
|---|---|---|
| The header's boot ids are ignored | `member_with_another_boot_id_is_recovering` | 58 |
| Recovering acknowledgements count | `recovering_acknowledgement_does_not_commit` | 0 |
| They count once the sender has recovered | `first_acknowledgement_after_a_recovery_counts_only_for_its_own_index` | 0 |
| A vote counts for any boot | `votes_for_an_earlier_boot_do_not_count` | 0 |
| Campaign before the term exchange | `member_does_not_campaign_before_the_term_exchange` | 0 |
| Vote before the term exchange | `member_does_not_vote_twice_in_a_term_after_losing_its_disk` | 0 |
| No implied vote in the adopted term | the same | 0 |
| Any two votes elect | `recovering_acknowledgement_does_not_commit` | 50 |
| A recovering candidate's vote is normal | `recovering_voter_compares_logs` | 3 |
| A recovering voter's vote is normal | `two_votes_do_not_elect_if_one_is_recovering` | 7 |
| A recovering voter skips the log comparison | `recovering_voter_compares_logs` | 98 |
| One term report suffices | `one_term_report_does_not_end_the_recovery` | 0 |
| A report to an earlier boot counts | `term_report_for_an_earlier_boot_is_ignored` | 0 |
| No catch-up | `recovery_needs_an_entry_appended_after_the_boot` | 3 |
| Catch-up to any entry | the same | 0 |
| Catch-up to the commit index | the same | 0 |
| Catch-up to an earlier boot's entry | `recovery_ignores_the_catch_up_entry_of_an_earlier_boot` | 0 |
| Catch-up in memory | `recovery_needs_the_log_on_disk` | 0 |
| The winner does not sync | `recovering_member_does_not_win_with_unsynced_entries` | 0 |
| A recovering member never campaigns | `recovering_members_report_terms_and_elect_a_leader` | 124 |
| A recovering member withholds its term | the same | 132 |

The scripts catch all 21, and 150 random seeds only 8. Most counterexamples need a stale leader and a lost disk in a
narrow order, so a clean random run says little about these rules. Three of the model's counterexamples weaken the
assumption instead of a rule (two lossy members, a lost vote that is not counted as a loss, and "caught up" before the
recovery ends) and have no test.

## What the random simulation found
`python -m tests.simulation.journal.faults FIRST LAST` runs 20 s of loss, duplication, delay, partitions, pauses, slow and
full disks, bit flips and crashes with intact, old and empty disks per seed. It then requires every segment to close,
every member to serve every entry, and every log to leave the disk. Seeds 0 to 6,999 pass.

- **`start_leading` fired twice** (3% of seeds). If a follower was recovering from the start, its catch-up no-op was the
  first entry of term 1, and looked like a new leader's no-op.
- **A deleted segment came back** (seed 150). Two members lost their disks, one after the other, before the tombstones
  were sent again (every 60 s), and the third returned with a backup. Tombstones now go out 2 s after a new boot id is
  seen. A tombstone is synced state like any other, so the simulation now counts a member as lossy until it has it back.
- **Two lost entries were the simulation's own fault** (2 of 4,200 seeds). A flipped record header also hides the records
  that are appended to that file later, of segments that did not exist at the flip. The simulation did not count that as
  a loss and took a second member's disk. The effect is real, and is one reason to keep log files small.

## What reading the code found
Each has a test that failed before the fix. The random simulation had missed all four.

- With syncs slower than the election timeout, no election finished. A pre-vote replaced the vote request that was waiting
  for the disk. The timer now starts when the term is durable.
- A follower with a dead disk buffered one send window for every new segment, without bound.
- A full disk could not write the tombstone that would have released the log that filled it.
- A member that learned of the close from a peer, and was still replaying, accepted appends from a stale leader.

## Decisions beyond the model
- **A corrupt entry at run time is a restart of that one segment,** with a new boot id and a truncated log. Fetching the
  single entry would keep the member's vote, but needs its own protocol and its own proof.
- **Tombstones are bounded** by a time per opener. A peer's "older than what I remember" deletes a segment only if both
  peers say so, because one of them may never have heard of a segment that the other two still serve. This turned
  out to be unsafe, and [was replaced](tombstones.md).
- **Forced leadership jumps to term 2^32,** where nobody votes. With an ordinary term, two returning members could elect
  each other and undo what the forced leader committed alone. Two that return and never reach it can still finish the
  segment by themselves; nothing can prevent that.
