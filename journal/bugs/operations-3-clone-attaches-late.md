# operations-3: a cloned ledger node attached only after it had removed its old database

Status: fixed

**Found by** an independent test's recorded load (run by a model), in which the ledger was down for 22 s.

**How it showed.** A second primary was cut off while the first was being cloned. Its successor had no standby, so commits needed a clone. That took 3.7 s, and its replay on a busy disk 8 s.
The node then stayed detached for 5.7 s, until the test cut it off too. The third node's clone ended the outage, and that node attached 0.8 s after its replay.

**Cause.** Two of three nodes had diverged, so the wait for one clone was necessary. But the node's loop also awaited the removal of the replaced database, which is the only step between those two log lines.

**Fix.** The removal runs in the background, and only the next clone waits for it.

**Test.** `test_only_the_next_clone_waits_for_the_removal_of_the_replaced_database`. The recorded load was not repeated.

**Cost.** None. The log's one traceback is from asyncio of Python 3.11.7, which called `_call_connection_lost` for a transport that it had already closed. It has no frame of ours, and the node continued.
