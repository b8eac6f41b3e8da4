# pages-1: a page of the primary that is zeroed entirely loses its rows on every node

Status: open

**Found by** a developer (a model), with the script of [money-1](money-1-clone-copies-damaged-header.md) after its fix.

**How it showed.** All 8 KiB of a page of `wallets` on the primary became zeros, and both standbys were replaced in turn.
A wallet of that page then got 404, in 1 of 1 runs.

**Cause.** PostgreSQL extends a file with zeroed pages, and so accepts one anywhere as empty (`bufpage.c`). Neither a
query nor a clone reports it.

**Fix.** None was tried. Refusing every zeroed page would refuse healthy clones. The visibility map could expose only a
page that is unchanged since a vacuum. A comparison with the other standby could protect clones, but must allow for its
lag and for truncations, and could not be shown safe in the time left. Neither corrects the primary's own answers.

**Test.** `test_pages_1_clone_with_a_zeroed_page_keeps_the_intact_database`, expected to fail.

**Cost.** None.
