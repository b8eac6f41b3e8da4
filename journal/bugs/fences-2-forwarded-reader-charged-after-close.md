# fences-2: a forwarded reader was charged for about 2 s after it closed

**Found by** an independent tester of the fixes to fences and deletions (a model).

**How it showed.** The link between a non-member and the leader was cut. Of 12 readers that closed their connection on the
non-member, 7 paid for 35 to 89 tokens that they had not received.

**Cause.** The forwarding of [cluster-6](cluster-6-one-cut-link.md) required that the leader be alive in gossip.
Each failed redial marked it dead until its next heartbeat, which dropped the route. A reader's only `Unsubscribe` then
went to the cut link, and the stream ran until the subscription expired.

**Fix.** A link that is known to be cut stays so until the peer answers a probe, or is no longer probed.
An `Unsubscribe` without a route selects one, as a search does.

**Other attempts.** The first fix only ignored the failed redials, and 2 of 17 closes still paid too much. A router's first
search restarted the measurement of the leader's silence, which dropped the route too.

**Test.** `test_reader_that_closes_after_a_failed_redial_is_charged_for_no_later_tokens` and the two tests after it.

**Cost.** If the leader dies while the link is cut, searches still send it their messages through a member.
