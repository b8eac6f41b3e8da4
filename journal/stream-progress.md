# Stream progress: a bounded wait whatever the workers do

## Problem

Release 0.1.0 interrupted or held streams while correct workers were idle. Each case was reproduced on a running cluster.

| Input | Result | Cause |
|---|---|---|
| The stock agent reconnects while `prepare` is in flight | `no_replacement` with three idle workers | The search took a new slot on that worker before the queued `StopJob` arrived. The stop deleted the new job, and the leader waited for a job that did not exist. |
| Two workers ignore `prepare` | `no_replacement` with eight idle workers | Each cost 3 s and was then chosen again. |
| A worker accepts, writes nothing and reconnects every 1.5 s | Keepalives for 150 s | Every deadline lived in the worker's connection. |
| A quarantined worker reconnects | It gets jobs at once | So did the quarantine. |
| One worker reports `invalid_prompt` | A valid request fails | It was believed. |

The simulator's generated workers added one more: claiming one further prefilled token in each report stalled a stream for
over 30 s, because "slow" was relative to a pool of which that worker was the median.

All have one root. The leader had no deadline of its own. It relied on a registry, whose state a worker can reset and
whose predictions a worker supplies. The first patch in 0.1.0, a limit of five reconnections, counted
`connection_number`, which the worker also supplies.

## Design

| Rule | Why |
|---|---|
| Only a token moves the stream's progress deadline: 8 s, or 4.5 s once the worker has reconnected. | Reconnecting can only shorten it. 4.5 s plus the search stays within 15 s. |
| A job's first token is due at three times the prediction made at acceptance, plus 3 s. | A worker is held to its first claim. |
| A stream that has waited 8 s asks for a worker that would take half the remaining time. | A worker cannot gain time by claiming to be slow. The bound is relative to the correct worker. |
| A missed deadline starts a competitor and stops nobody. | A wrong prediction then costs work, not an honest prefill of minutes. |
| After `f` failed workers, `2f - 1` are tried at once, at most 32. | The rounds grow with the logarithm of the number of bad workers. |
| Competitors generate before they have an epoch. | Acceptance and prefill progress are free to fake. A token is not. |
| Failed workers are excluded until a search has found nothing for 0.5 s. | The only correct worker may be one that failed once. |
| A quarantine is sent to every process. | It is rare, and a worker in quarantine cannot cause another. |

## Options that we rejected

- **One absolute prefill speed.** On paper, a reference of 400 tokens/s makes an honest fleet at 50 tokens/s run eight or more
  competitors for every prompt. At 20 tokens/s it lets a 131,000-token prompt wait 25 hours.
- **Parallel candidates without early tokens.** The leader must then give the epoch to one at a time, and a liar is always
  ready first.
- **Quarantines in gossip.** Every heartbeat carries every process's load, so the list would have needed a small limit, which
  many bad workers exceed.
- **Returning to a replaced worker.** It would rescue a stream in a pool of one, but promise 4 says that a replaced worker earns
  nothing. The invariant therefore counts only workers that never held one of the stream's epochs.

A wrong guess: the first version counted a worker as failed only when it missed a deadline. Forty workers that accept and then
make no step were each suspected after 0.2 s and fenced after 1.1 s, before any deadline, so they were tried one at a time
for 33 s. Every worker that loses its epoch without a token now counts.

## Invalid prompts

Only workers tokenize, so a router cannot check the claim. Two refusals are the minimum, but two liars that refuse at once
always have free slots and are chosen often. So the leader asks up to four while others are free. A model's only worker is
believed after the full 10 s, in which another may join. A lone refusal that a token disproves is penalized. Two are not:
otherwise a worker that accepts any prompt, with its owner as the client, could get honest workers quarantined. An empty
answer is confirmed in the same way, and costs its first worker nothing unless it is disproved.

## Results

Simulated time until a 20-token answer ends, with one correct worker on another router and faulty ones that look best
(`tests/simulation/scheduling/test_stream_progress.py`). Without faulty workers it is 1.1 s. All of them fake steps and
heartbeats. Our first test workers did not, so the failure detector caught them in 0.2 s and the tests proved little.

| Faulty workers | 1 | 2 | 12 | 40 | 100 |
|---|---|---|---|---|---|
| Ignore `prepare` | 1.6 | 2.1 | 2.6 | 3.1 | 4.2 |
| Refuse after 0.45 s | 1.6 | 2.0 | 2.5 | 3.0 | 3.9 |
| Accept and write nothing | 4.5 | 7.8 | 12.8 | 16.0 | 19.2 |
| The same, reconnecting every 1.5 s | 5.6 | 5.7 | 10.9 | 10.9 | 14.0 |
| Overstate the prompt and prefill one token a second | 9.1 | 13.4 | 17.6 | 21.9 | 30.4 |

The third row first read 41 s for 100 workers. A primary without tokens turned `slow`, which paused its competitors' early
tokens, and each restart of those moved their deadlines. Only the first start does now.

300 seeds of generated worker behaviour had at least nine liveness failures before, and none after. Of 1,500 seeds one still failed: each
reconnection cancelled a competitor that needed longer than the interval. A detached primary now leaves its competitors running.
Longer runs found about one more in 4,000: a job that claimed a moderate prefill and overran it had no time remaining, so no
competitor could halve that until the deadline. A late job is now expected to be as late again.
Another seed never asked the only correct worker's pool in 23 requests: pools were drawn by free slots, and two faulty workers
declared 64 each against its one. A search now draws without replacement. Within a pool, the cheapest worker could likewise miss a
competitor's time limit and hide one that met it, so a competitor is now chosen by its time to first token.
