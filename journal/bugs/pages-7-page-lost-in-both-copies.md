# pages-7: a page of the log that both copies have lost is read as empty

Status: fixed

**Found by** a test of the log that made a row unreadable in one copy and zeroed the same row in the other.

**How it showed.** The repair took the zeroed copy for an intact one. The service then answered that a wallet did not exist, or with a balance from before the lost batches.

**Cause.** A page that was never stored and one that is lost look the same, and so do an old version and the current one. The hash chain shows a gap among the batches, but not that its end is missing.

**Fix.** Each commit stores its batch's sequence in the table `fences`, and a service refuses a log that ends earlier. It also rewrites the path from each page that it stores
to the root of a trie of the page names, as a copy-on-write file system does. The nodes are pages, and list the sequence of each child. The root has the sequence of the last batch. A load reads a page
with its ancestors and the last batch in one snapshot, and any difference is an error that marks the node as damaged, so that a replicated ledger hands over. Scans take their names from the trie too.
Clearing a page removes it from its parent, and an empty node is deleted. A wrong answer now needs both copies of `batches`, `pages` and `fences` to go back to the same commit.

**Failed attempts and rejected options.** These were designed, but not built.

- A directory whose rows go through the log, like any others. It writes less, but it lags behind the pages. A replay loads a page before the directory is current, and a page that the retention has since deleted
  looks lost, so each verdict would have to wait until the replay reaches the snapshot of its load. Storing the path in the same commit makes every snapshot verifiable by itself.
- Rewriting the root only when a page is stored. Its expected sequence then needs a place of its own, and a rule for a failover to a database that lacks the last such batch.
- A row in `fences` for each page is only a third and fourth copy, and a repair can bring back the row of a deleted page.

**Test.** `tests/integration/ledger/test_lost_pages.py` deletes and reverts every page and node in turn. `test_log_that_both_copies_have_lost_gives_no_answer` and `test_last_batch_that_both_copies_have_lost_is_an_error` cover the batches.

**Cost.** Two more rows in each commit, and up to six for each page that it stores, most of which the pages share. In return, the cached nodes show that a new page of receipts is not stored, which saves that query.

**What remains.** A page that was stored before the trie existed is protected only once it is stored again. No release has written such a page.
