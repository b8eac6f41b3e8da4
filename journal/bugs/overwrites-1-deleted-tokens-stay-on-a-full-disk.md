# overwrites-1: a deleted answer's token ids stay in the log of a full disk

Status: open

**Found by** the developer (a model) of the [overwrite of prompts](../prompt-overwriting.md). It is what remains of operations-11.

**How it showed.** In the simulator, one of three routers is lost and another's disk fills just after a deletion. The answer's token ids are still in that disk's log 60 s later.

**Cause.** The log cannot be released, and only prompts are overwritten. By reading, a prompt also stays if the disk filled within its own record and the router then restarted,
because a torn record cannot be decoded.

**Why it is not fixed.** A record usually has one or two tokens of a stream. Four bytes have no replacement with the same CRC-32, so the record's header would have to change
too. That can be in another sector, and a crash between the two writes would lose the other streams' tokens. Releasing the log was tried for operations-11, and loses confirmed data.
A fix needs a format that encrypts each stream's tokens with a key beside its prompt.

**Test.** Expected to fail: `test_overwrites_1_deleted_answer_leaves_a_full_disk_with_two_routers_left` in `tests/known_issues/test_deletion_issues.py`.
