# Probing every llama-server

## Problem

Release 0.6.0 admitted a server by inspection or by [the probe](llama-probe.md). Inspection knows only the differences that we had thought of, and a test found three more:
a build without stop tokens, LongRoPE, and speculation on recurrent layers. We had rejected probing every server because an unmeasured GPU could be locked out.

## Rule

Every worker first declares the fingerprint `unverified`, gets the entry from the refusal, and runs the probe. That needs no change of the protocol. The auditor probes its library, with the context in which it scores.
Exact checks remain, because they name the cause and see small changes. A configuration that the worker can avoid, such as speculation, is avoided instead of refused.

## Tolerance

Granite 4.0 350M in float16, build 9222, two threads of a shared CPU, one run each. "Own" is the distance between two runs of the same server with different batches.

| Variant | From the reference | Own |
|---|---|---|
| No flash attention | 0.007 | 0.004 |
| `bf16` cache | 0.029 | 0.036 |
| `q8_0` cache | 0.050 | 0.071 |
| `q4_0` cache | 0.795 | 0.823 |
| `--rope-freq-scale 0.95` | 0.130 | 0.005 |

The correct `q8_0` cache exceeded the tolerance of 0.05. Rounding shows in a server's own distance, and a changed model does not. So the tolerance rises to twice that distance, up to the 0.15 of quantized weights.
The limit matters: `q4_0` would otherwise excuse itself. The second run happens only if the first lies between the two values. `fingerprint` does the same for the reference.
An inspected server gets 0.15 at once, because its options are known to be equal.

| Option | Why not |
|---|---|
| 0.15 for every server | It would admit the changed RoPE scale above on a hidden server. |
| A tolerance by cache type | A hidden server does not report it. |
| Comparing calls of four tokens with single ones, to find faults of speculation | Not built. Rounding changes a greedy token too often for a verdict. |

We expected the tests' model of two layers to show the effect too. Its own distance with `q8_0` is far below its distance of 0.003 from the reference, so the test of this rule uses scripted scores.

## Cost

The probe took 18.6 s on that model and machine, whose build uses only SSE3. A worker pays it at each start of its server, which includes each resume of a worker that runs its own. No GPU was measured.

## Check under faults

Six servers with different options served eight wallets for 90 s, while servers and workers were killed and paused. A generated transformer, a sliding-window model and a recurrent one had three runs each, five of the nine audited.
None of the 3,629 compared answers differed, and no server aborted. The runs were spread over the fixes, and the last of each model had all of them.
One further run, before its fix, found a new abort: windows-1 in [`bugs/`](bugs). On Granite in float16, a server that counted as hidden passed with a `q8_0` cache, and was refused with `--rope-freq-scale 0.95`.

### Repeated before the release

The same check ran again with build 9222 on a busy machine, with the seeds 1 to 3, of which 2 was audited. The recurrent model also had the seeds 4 and 5, after its one difference.

| Model | Runs | Compared answers | Differing | Aborted servers |
|---|---|---|---|---|
| Transformer | 3 | 1,096 | 0 | 0 |
| Sliding window | 3 | 951 | 0 | 0 |
| Recurrent | 5 | 1,920 | 1, with seed 1 | 0 |

That answer had a `seed` and temperature 2, and differed from its repeat at token 112. We first guessed that the draw lay at the boundary of two candidates, but it was 0.023 away.
The eighth candidate lay at the cut of `min_p` instead: its probability and that cut were both 0.023089. We then sent that context to one llama-server, without a worker or a router, and varied only
how many of its tokens were already cached. Of 11 such calls, 8 sampled token 686 and 3 sampled token 99. So it is the [rounding that batching causes](llama-sampling.md#seeds), and no fault of a worker.
Three further runs with only that request's parameters compared 1,348 answers of 506,504 tokens, and none differed.

In the audited run of the recurrent model, 8 jobs ended as `invalid`. A repeat of that run showed a cause: with `max_tokens` 1, the model's only token was a control token, and an empty answer goes to further workers by design.

The 38 scripts of the bugs of schemas, tool calls and real servers also passed, with Granite 4.0 350M and the builds 9222, 8646 and 7423. In an earlier pass, one of them got 429 for its first request and did not reach its scenario.
