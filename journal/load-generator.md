# The load generator

## Problem

Every figure of the project comes from `nobleflow bench`. At the peak it has to play 30,000 workers and 60,000 clients
on real connections, in Python, on cores beside the routers, and record enough to check 800 million tokens. The goal
was 15 µs of CPU per token. **It was not shown:** the measurements below give 19 to 25 µs.

All measurements ran on one 32-vCPU AMD EPYC virtual machine that other work kept at a load average of 20 to 50. The
routers cost 29 to 45 µs per token in the same runs, and every run lagged enough to be marked invalid. Variants were
run at the same time so that they shared the noise, once each. Treat differences under 10% as none.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What is recorded per token | Full ids on both sides: 6.4 GB at the peak. One digest per stream: too little, because a worker does not know where its successor starts, so it cannot digest the right range. | The low 16 bits of each id. Author and prefix checks are slice comparisons, and a wrong token passes with probability 2^-16. |
| Checking 1.4 million streams | One process with everything in memory; partitions. | 32 partitions by receipt hash. Clients and workers both know the receipt, so each partition is complete. |
| One machine and many | Pipes to local processes plus a link between hosts; one mechanism. | One HTTP coordinator for both, so every local run exercises the code of a distributed one. |
| Keeping traffic on its machine | An option that prefers one router, which changes the workload. | One uniform draw selects both the router and the host. The schedule is the same for any number of hosts. |
| A peer that vanishes | Not reading: the kernel still acknowledges. nftables: needs root and a rule per connection. | A one-instruction socket filter. A test shows that the peer's `TCP_USER_TIMEOUT` fires. |
| The client's round trip | A timer for every event; a shift. | Record at the socket and delay only the reactions. No figure changes, and it saves a timer per event. |
| Ephemeral ports | 1,000 orderly closes a second leave 60,000 sockets in `TIME_WAIT`. | The client resets the connection after the end marker. |
| Infinity in JSON | `null` looks like "no samples", and a string breaks comparisons. | `1e999`. |

## CPU per token

`perf` on a saturated process with 500 workers: 62% interpreter, 21% kernel, 4% libc, 4% uvloop. It sent 6,000 frames and
read 11,700 times a second for 40,000 tokens. The hottest interpreter functions after the evaluation loop were
`listiter_next` and `list_pop`, which do almost no work, so the time goes to cache misses: each worker is touched once
in 25 ms, and all the others run in between.

| Change | Without | With | Kept |
|---|---|---|---|
| Transparent huge pages (`PYTHONMALLOC=malloc`, `glibc.malloc.hugetlb=1`; 147 of 180 MB were huge) | 32.1 | 31.8 | No |
| Freeing each prompt's list once its digest is taken | 22.7 and 18.8 | 22.3 and 19.1 | No |
| One timer per frame instead of one per step (`MergingGenerator`), first comparison | 20.8 | 20.3 | |
| The same, second and third comparison | 22.7 and 22.3 | 18.8 and 19.1 | Yes |

Wrong guesses: I expected huge pages to matter, and merged steps to save a fifth. In the comparisons where merging saved
14 to 17%, the variant without it also lagged more and delivered fewer tokens, so the true gain is somewhere between 2
and 17%. It stays because a test proves that its frames and their times equal the plain generator's.

Three processes with 333 workers each cost 32 µs per token where two with 500 cost 26 (separate runs): a process that is
not saturated pays for waking up. The reported cost therefore overstates what limits capacity. An idle process uses 10% of
a core for its 1 ms tick.

What is left is spread thin: the event loop and its reads 25%, socket writes 14%, the generator 18%, parsing and recording
events 11%, timers 8%. Not tried: running each worker on a virtual clock, using its injected round trip as lookahead, which
would give one wake-up per round trip.

## Defects found in the instrument

- Linux shares CPU time among sessions first (`sched_autogroup_enabled`). Each server node has its own session, and all
  load processes had one between them. Each now calls `setsid`. The machine was too noisy to measure the gain.
- The garbage collector is off in load processes, because a collection walks every prompt. One forced collection after a run
  found every finished client still in memory, in a cycle through its fired timer. The wheel now clears a timer when it fires.
- A refused job was recorded without its prompt digest, and the checker reported it as a wrong prompt in the first run.
- Slow readers would prolong each drain by up to 167 s (2,000 tokens at 12 a second). They now catch up after `duration_s`.
