# Held runs: no token passes the fence while a commit is late

## The problem

A token is charged once it commits, and the fence decides which tokens get that far. While a commit was late, the leader kept accepting tokens into records that it did not propose yet.
A client that got nothing for 2 s and left then paid for about 80 of them ([recording-5](bugs/recording-5-tokens-commit-after-close.md)).

## Options

Only the last was built. The others were rejected by reading the code.

| Option | Why not |
|---|---|
| Remove a stream's unproposed tokens when its last reader leaves. | The writer's offset, its counts of empty tokens, the state of its stop strings and its grammar's matcher would all need a rollback, and so would an END or ASSIGN that follows those tokens. |
| Drop the runs, and ask the workers for them again. | Each late commit would cost a message and a round trip for every stream of the segment. Commits are late when the routers are overloaded, so that feeds itself. |
| Refund what was never sent. | A resume could still read those tokens, and the charge would no longer be the delivered count. |
| **Keep the runs as they arrived, and pass them through the fence after the commit.** | Chosen. A writer that has closed meanwhile drops them, as it does any other run. Nothing is sent again for a reader that stays. |

The runs wait before the grammar's verifier too, because a matcher that is ahead of its writer must be reopened. They are proposed in the same pass that would have proposed the held records,
so a reader that stays sees no further delay. If a stream's next token is among them, the time does not count toward its worker's [deadline](postponed-deadlines.md). Beyond 8 MiB for a segment, the runs pass as before.

## What remains

The entries that were proposed in the 0.15 s before the commit counted as late, and the tokens of one tick, are still charged. After one stall, that is at most 10 tokens at 40 a second in the simulator.

We first took that for the bound. But if every commit is slow, the held tokens are proposed while their reader is still there, and then wait for a slow commit of their own. With writes of 1.5 s on both followers,
clients that left meanwhile paid for 34 to 95 tokens, as before. Those were proposed before the close, may already be on two disks, and stay readable. Proposing only 0.15 s of tokens for each commit would bound that,
but a stream on such disks would then advance at a tenth of its speed.

The leader also cannot see a close at another router while that router is paused. The tokens until its lease ends are charged, and stay readable. That is the limit
of [any timeout](../docs/guarantees.md#silence-proves-nothing-until-a-timeout-has-passed), and by reading it explains the 18 tokens in [the test of short pauses](verification-after-pauses.md): a new leader does verify each reader before its first token.
