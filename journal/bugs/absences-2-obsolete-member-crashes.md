# absences-2: an obsolete member crashes when it meets the current leader

**Found by** an independent tester of the journal's fixes (a model).

**How it showed.** Three former members started from old disks, and the ledger fenced them. When the current members
reconnected, the one in both sets failed an assertion, and its supervisor restarted it.

**Cause.** The obsolete leader commits a no-op before it fences itself, and the current snapshot conflicts with that
entry.

**Fix.** A member that [lacks the ledger's generation](../ledger-fences.md#generations) commits no no-op. That alone left the
crash if the ledger answered late. So a recovering member also drops its copy if the leader of a later generation contradicts an
entry that it has committed. It logs an error, and recovers with an empty log. Any other conflict still fails the assertion.

**Rejected option.** Keeping the copy as diverged, as after a forced close. It would count toward commits without being able to lead.

**Tests.** `tests/simulation/billing/test_ledger_confirmation.py`: `test_restored_member_rejoins_the_current_leader` and
`test_forked_member_replaces_its_entries_and_items`.

**Cost.** The member fetches the whole segment again. What it confirmed in the meantime is [consensus-1](consensus-1-former-members.md).
