# Steps of a request

[Earlier rounds](cpu-per-request.md) made a request's steps cheaper. This one removed steps, and aimed at half of a request's CPU time.
**It saved about a seventh.** The rest is spread evenly, apart from the TLS handshake.

## Method

All figures are microseconds of router CPU for each request, summed over three routers, from the sampler of `benchmarks.cpu_budget`. The
load was `evening-peak` with TLS at scale 0.03 or 0.04. The machine was a busy, shared Xeon VM of 2.8 GHz with Python 3.11 and OpenSSL 3.0.19, on which a
request costs more than in the earlier rounds. So routers with and without the changes ran in the same cluster at the same time.

Before the changes, a request took 4,380 of the 14,014 that a stream costs, in 993 Python calls:

| Part | µs | Part | µs |
|---|---|---|---|
| Handshake | 875 | Placement | 262 |
| Leader | 720 | Reader | 205 |
| Connection | 513 | Worker's commands | 186 |
| Records | 432 | Ledger's client | 162 |
| HTTP | 321 | Prompt | 148 |
| Admission | 262 | Acceptance, progress, garbage collection | 296 |

## What each change gained

Each figure is the mean of three routers, from two runs.

| Change | Before | After |
|---|---|---|
| A new caller is [verified once, at its first token](deferred-proofs.md) | 285 | 53 |
| `stop` and the payment share a write with the next `ping` or `prepare`, and no `close_notify` answers a bare FIN (all socket writes) | 2,392 | 2,269 |
| Young objects are collected in every tenth interval only, while no collection finds garbage | 98 | 16 |
| The event loop, which has fewer timers and callbacks | 568 | 499 |
| A prompt is examined once, and token ids are never decoded | 79 | 10 |
| Revocations are scanned only when they change, and the payee's check runs its cheap conditions first | 75 | 15 |
| The leader applies its own entries without decoding them | 117 | 81 |
| Reports are parsed before an `accepted` only if that worker has sent one | 234 | 206 |
| The search for a rival job runs its cheap conditions first | 20 | 4 |

The sum is about 715, which is 14% of a request and 5.6% of a router. The parts of the first table fell by only 9%, from 4,790 to 4,350, because the sampler counts socket
writes and the event loop elsewhere. A token's total fell from 22.8 to 21.5 µs. Renewing spare connections every 14.6 s instead of 10.5 s
saved about 95 more, but that figure compares different runs.

Chat Completions with text prompts cost about 5,900 against the native API's 5,100, before the prompt's change. `nobleflow bench --api responses` was added
and ran once, at 31.5 µs for each token at scale 0.02. Neither API was compared before and after, and nothing was measured on a quiet machine.

## Tried or estimated, and rejected

| Idea | Result |
|---|---|
| Accepting connections only in every second or eighth tick, for warm caches | 2 to 4% of a request, for later first tokens |
| No `INTENT` record | The record costs about 10 µs. Without it, a new leader needs a range query of the ledger. |
| Followers that build streams only at a takeover | An estimated 70 µs, for slower takeovers |
| Settings of the handshake | None is left. With warm caches the first flight takes 330 µs, half of it cryptography. With cold ones it takes 590 to 660, or 490 in OpenSSL 3.6. |
| Reading a whole batch of sockets without a split | At most 2% of a request |
| A branch-free packer of token ids | 32 µs instead of 28 |
| A larger `tcache` in glibc | No effect |

## What remains

These are estimates, as shares of a router: AWS-LC instead of OpenSSL 4 to 5%, if a maintained package appears; rarer renewals of spare connections 0.7 to 1.4%; HTTP handlers
without a task 0.6%; reusing `SSL` objects 0.35%.
