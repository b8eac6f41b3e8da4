# The worker agent

## Problem

Three programs need a worker: the volunteer's command, the load generator (hundreds of workers per process) and the
deterministic simulator. With three implementations, the benchmark and the simulator would prove nothing about the one
that volunteers run. So there is one sans-I/O agent with ports for the clock, timers, randomness, connections and the
generator. Faults live in the hosts' ports, in two controls of the simulated generator, and in one subclass for the
laptop that wakes and ignores `Stop`.

## Which connection counts

A new leader waits only 3 s for a worker, and a paused router accepts a TCP connection and then says nothing. Sequential
attempts with a 1 s timeout can spend that time on two bad routers, so attempts overlap, one about every 0.25 s. But a
router routes jobs to the highest connection number that it has read, whether or not its `Welcome` arrives. These
options were reasoned through; only the last was built.

| Option | Flaw |
|---|---|
| Every attempt sends `Hello`; the first `Welcome` wins. | The worker can settle on number 5 after a router accepted number 6. Its jobs are then lost. |
| A newer `Hello` closes the older attempts. | If the round trip exceeds the attempt interval, each attempt cancels the previous one for ever. |
| Attempts overlap up to the upgrade, but only one `Hello` is unanswered. After any `Hello`, the worker must move. | A router that completes the upgrade and then hangs costs one attempt timeout. |

A seeded test drives 100 random schedules of opens, answers, silences, resets and `Move` frames, and requires that the
worker ends on the highest number that it sent.

The old connection stays open until the new `Welcome`, because closing it means "my jobs are lost". If it recovers
before any `Hello` was sent, the attempts are cancelled, so a short Wi-Fi outage causes no move.

**Found by measurement.** In the first `mixed-faults` run, 20 of the 21 workers of a killed router reconnected only after
2.9 to 4.1 s, all to that same router once it had restarted; 78% of its streams kept their worker. The first guess was the
backoff. The cause was that those workers had connected just after the router started, when it advertised only itself,
and a worker learned URLs only once. A repeated `Welcome` now updates the list, and the worker keeps a few former URLs.
With both changes (and other router fixes made meanwhile), the same run reconnected the 26 workers of that router in a
median of 0.31 s and at most 1.5 s, and every stream kept its worker. Neither change was measured alone.

## Coalescing without a timer

Holding tokens for 60 ms with a timer would add a timer operation per frame, and would send at an arbitrary point
between two steps. The generator predicts the end of its next step, so the reporter decides at the end of each step:
it sends if the next step would end after the oldest token's deadline. At 40 tokens/s a frame then carries three tokens
per job and the oldest has waited 50 ms; before a prefill chunk it sends at once. The heartbeat timer is never reset, it
only re-arms itself when it fires.

The first version compared only the prediction with the deadline. In an overloaded process the predicted end lies in
the past, and frames grew to 7 or 8 tokens for two jobs instead of 6. It now compares the clock as well.

## Cost

Agent and generator, two jobs per worker, no sockets, on a 32-core AMD EPYC virtual machine with a load average of 20
to 30. One run each, except the range, which is three.

| Setup | Hold 0, µs per token | Hold 60 ms |
|---|---|---|
| 1 worker, virtual time | 5.0 | 3.9 |
| 1,000 workers, uvloop timers (core saturated) | 12.5 to 13.0 | 11.8 to 12.4 |
| 1,000 workers, the load generator's timer wheel | 11.7 | 8.6 |

The same code costs more than twice as much with 1,000 workers, which points at cache misses rather than
instructions. The load generator therefore merges the steps between two frames; see `load-generator.md`.

An assignment's tokens come from one SHAKE-128 call over the prompt, the prefix and the nonce, so a step only moves list
items. That call first used NumPy. Importing NumPy started a BLAS thread per core: a command that ran for 1.7 s used 3.4 s
of CPU, in every worker process of every test cluster. Plain lists replaced it.

Characters of two tokens occur only in answers to `messages`. The first half waits a step for the second, so in a
workload it would turn two prefill chunks into one stall of twice the length.
