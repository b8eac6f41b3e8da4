# Checking the readers after a short pause

## Problem

While a leader does not run, its workers' tokens and its clients' closes both wait in the kernel. If it then reads the tokens first,
it charges them to a client that has left ([unread-5](bugs/unread-5-pause-is-billed.md)). The manual promises that billing pauses
within 0.1 s of a reset, but readers were verified again only after a pause of 1 s. A `SIGSTOP` of 0.4 s charged 31 tokens for 10.

The threshold was that high because a verification is expensive. The writer closes, the client must acknowledge a probe, and the
worker sends its tokens again. A loaded process is often 0.1 s late, and each verification of all its streams would make it later.

## The rule

`PauseDetector` measures the time between two steps of the core, and the thread's CPU time within it.

| Time without handling input | Local reader | Reader on another process |
|---|---|---|
| Over 0.1 s, mostly this process's own work | Verified only if the kernel has its FIN or reset | Not checked |
| Over 0.1 s without running | The same | Verified |
| Over 1 s | Verified | Verified |

Asking the kernel is one `getsockopt`, and delays no connected reader. It does not find a half-open client, but that is billed for 5 s
without any pause too. Most readers are local, except after a router's failure, which is when a process is busiest. So its own work
never causes their verification.

A stream is not verified twice in 3 s without a token in between. Otherwise pauses that follow each other faster than a round trip would
stop it for good.
