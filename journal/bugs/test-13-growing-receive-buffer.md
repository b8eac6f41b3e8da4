# test-13: the test of a client that reads nothing failed now and then

**Found by** a full run of the tests, which a developer traced (a model).

**How it showed.** `test_client_that_reads_nothing_is_not_read_until_it_does` waited 30 s for the server to pause. 1,250
repetitions passed.

**Cause.** Probably the kernel's tuning of the client's receive buffer, which reached 5.5 MB in those repetitions. A
larger one holds the whole 4 MiB echo, so the server never needs to pause.

**Fix.** The test sets that buffer's size, as it does the server's. Its data, limits and assertions are the same.

**Test.** The same test.

**Cost.** None.

With the buffer forced to 8 MiB, two of three cases failed in the same way. With a first size of 100 kB, one series of repetitions
did not finish, for an unknown cause, and 10,000 further ones passed. With 500 kB, 6,600 passed.
