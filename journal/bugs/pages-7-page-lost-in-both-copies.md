# pages-7: a page of the log that both copies have lost is read as empty

Status: open for pages, fixed for batches

**Found by** a test of the log that made a row unreadable in one copy and zeroed the same row in the other.

**How it showed.** The repair took the zeroed copy for an intact one. The service then answered that a wallet did not exist, or with a balance from before the lost batches.

**Cause.** A page that was never stored and one that is lost look the same, and so do an old version and the current one. The hash chain shows a gap among the batches, but not that its end is missing.

**Fix.** For batches only. Each commit stores its batch's sequence in the table `fences`, and a service refuses a log that ends earlier. A wrong answer now needs both copies of both tables to go back to the same commit.

**Failed attempts and rejected options.** None was built for pages.

- A directory of each page's last sequence, itself in pages, needs a second level, its own retention, and a rule for a replay, which loads a page before the directory is current. Every scan would have to take its names from it too.
- A row in `fences` for each page is simpler, but it is only a third and fourth copy, doubles the rows that a commit writes, and a repair can bring back the row of a deleted page.

**Test.** `test_pages_7_page_that_both_copies_have_lost_gives_no_wrong_answer`, expected to fail. `test_log_that_both_copies_have_lost_gives_no_answer` and `test_last_batch_that_both_copies_have_lost_is_an_error` pass.

**Cost.** One more row in each commit.

**What remains.** The disk must damage the same row in two files before the daily comparison. `ledger audit` then reports the balances that no longer add up.
