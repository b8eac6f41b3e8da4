# Commands that act on a router's absence

**Problem.** `drain` asked the first router that answered. One that was cut off reported all others as down, so the command retired a running router without
copying anything, and exited with 0. Three such commands lost a charged answer ([restores-6](bugs/restores-6-drain-trusts-a-router-that-is-cut-off.md)).

**The other commands,** by reading. `status` exits with 4 on such a view. Revocations, `secrets rotate` and `upgrade finalize` need an answer of every router that is not retired.
`receipt release-ended` acts only on a stream's own state. `segment force-close --force` had the same mistake: it confirmed as powered off whichever members the first router missed.

| Option | Result |
|---|---|
| Skip a router that fails the check `quorum` | Not built. Two routers that are cut off together pass that check. |
| Require a majority | It covers every minority. Alone, it lets the majority retire a router that runs on the other side, and it blocks a cluster that has lost half of its routers for good. |
| Ask each absent router at its own URL | It covers only the routers that the operator's machine reaches, so not a command on the machine that is cut off. |
| Both, and `--powered-off` to exclude routers from the majority | Chosen for `drain`. The router checks the majority too, before it retires another. |

The majority leaves out the drained router, so the command refuses before the stop, and not after it. It counts forgotten routers, or a long partition would make any three routers a majority.
`--force` does not imply `--powered-off`, because scripts always give it. `segment force-close` exists for a lost majority, so it only asks the missing members.

**A wrong guess.** The first version sent the drain request only once, in case a second counted as a second signal. A process ignores a repeat, so that flag was removed.

**Cost.** Both commands wait up to 8 s more for a router that drops packets. Without a majority, `drain` fails after 10 s.

**What remains.** A router that neither the majority nor the operator's machine reaches looks like one that is powered off. The operator must know which it is.
