# Warm standbys: work before the failure

## Problem

After [predictive handoff](handoff-policies.md), the storm's p99 stall was 1.34 to 1.38 s, and nearly all of it was the
replacement's prefill. No faster reaction can shorten that. A separate event simulation of the workload, calibrated to the
product, predicted 0.87 s with warm standbys, and 0.71 s if workers have extra slots for them. We used it for the first
constants, and measured each part on the product.

The constants and the misses below are those of that time. [The storm's tail](storm-tail.md) continues from them.

## Each part alone

`game-release` at scale 0.1 on three shared 8-core VMs, each with a router of three processes and a third of the load. The
routers were busy, and added latency was 0.11 to 0.13 s at p99. All rows have the same seed and about 370 storm and 380 burst
streams, so a p99 is the fourth-worst sample, and differences under 0.15 s mean little. No run had a violation or an interruption.

| Policy | Storm p50 / p99 | Burst p99 | Unaffected p99 | First token p99 | False per 1,000 | Discarded | Prompts on two workers | Router µs per token |
|---|---|---|---|---|---|---|---|---|
| Release 0.1.0, from earlier runs at scale 0.03 | 0.47 / 1.38 | 1.63 | 0.50 | 3.0 | 1.2 to 2.2 | 0.3% | | |
| 1. Placement and 0.2 s chunks | 0.40 / 1.37 | 1.66 | 0.29 | 2.44 | 1.6 | 0.2% | 1.8% | 29.3 |
| 2. + early decode, fence at 0.65 s (invalid: load 2.6% late) | 0.42 / 1.40 | 1.70 | 0.28 | 2.45 | 2.9 | 0.3% | 1.8% | 28.9 |
| 3. + standbys during losses | 0.38 / 0.96 | 1.82 | 0.35 | 2.79 | 3.1 | 4.9% | 18% | 29.7 |
| 3. + standbys always | 0.39 / 1.00 | 1.40 | 0.37 | 3.04 | 3.4 | 6.8% | 24% | 30.4 |

1. **Placement and chunks** do nothing for the storm, and take 0.2 s off everybody's stall and 0.55 s off the first token's tail.
   The cost is 0.1 s at the first token's median, because each added chunk costs a decode step.
2. **Early decode** does not move the cold tail, which is prefill. It cut the p99 of Wi-Fi outages from 1.22 to 1.10 s, and
   doubles their false handoffs. It is needed for part 3: without it a ready standby would answer a round trip after the
   fence, and the fence at 0.85 s would itself be the tail.
3. **Standbys** take 0.4 s off the storm's tail, for 0.4 to 1.1 µs of router CPU per token. Always on, they also cover a burst that
   comes without warning, but a calm evening then pays about 7% of its worker time and shows a quarter of its prompts to a second
   volunteer. With the trigger, `evening-peak` discarded 0.2% in one run and 1.3% in another, in which chance set the trigger off.
   Its first token's p99 was 2.33 and 2.43 s. So `during_losses` is the default.

The trigger sums the workers that left in the last 10 s over gossip, and fires 2.5 Poisson deviations above the usual count. At
scale 0.1 that takes about 5 s, and the storm's first streams are cold.

## Tuning

Same setup. Rows with three seeds are pooled over more than 1,200 storm streams.

| Change | Seeds | Storm p99 | First token p99 | Discarded |
|---|---|---|---|---|
| A sample of 48 workers instead of 128; shorter chunks for handoffs and standbys | 1 | 1.01 | 2.87 | 5.3% |
| The same with `warm_standby_seconds` 0.5; 0.42 | 1 | 1.02; 1.16 | 3.10; 3.17 | 6.0; 6.3% |
| At 0.6, on new seeds | 3 | 1.10 (1.06 to 1.25) | 2.89 to 2.93 | 5.3 to 5.7% |
| **Eviction priced by the standby's length, and a sample of 96 while standbys exist** | the same 3 | **1.00** (0.90 to 1.05) | 2.75 to 2.83 | 4.9 to 5.1% |
| `standby-slots`, before and after that change | 1 and 1 | 0.97; 0.93 | 2.54; 2.51 | 7.8% |

- **A lower threshold does not help.** Standbys can get only about 9% of the slots, so short contexts displace long ones.
- **The sample** cut placement from about 200 to 60 µs per request, in a microbenchmark of a pool of 470.
- **Eviction.** The worst stalls had over 3,000 tokens and up to six jobs, which suggests that their standbys were evicted repeatedly.
  The event simulation saw no gain in pricing evictions; the product gained 0.1 s, on seeds that had shown the problem. That change also raised
  a handoff's price for an eviction from 0.03 to 0.1 s, and we did not separate its three parts.
- **The targets of 0.9 s, and 0.75 s with standby slots, are missed.** Before that change, most of the remaining tail was a silent worker
  (0.2 to 0.35 s to notice) with a context of 2,000 to 2,900 tokens and no ready standby (0.6 to 0.7 s). The simulation has no router lag.
- **Unaffected streams miss 0.3 s because of garbage collection, not chunks.** We first shortened the chunks of handoffs and
  standbys, which changed nothing. In one run, 90% of the 3,418 stalls over 0.31 s fell into ten instants of up to 686 streams,
  at the times that the router's schedule of full collections predicts. We did not time those pauses directly.

## Other workloads

One 8-core VM per run, before the last change of the eviction price. "Before" has the stream progress deadlines and none of these parts.

| Workload, scale | Figure | Before | After |
|---|---|---|---|
| `third-lost`, 0.035 | Stall p50 / p99 / longest | 1.11 / 8.1 and 10.8 / 13.0 (two runs) | 0.78 / **3.90** / 5.97 (1,863 streams) |
| | Refused; false handoffs per 1,000 | 7.0%; 1.7 to 2.8 | 6.3 to 7.7%; 7.1 to 7.8 |
| `storm-with-router-crash`, 0.03 | Storm p99 / longest | 1.50 / 1.58 (193 streams) | **1.04** / 1.38 (417) |
| `long-contexts`, 0.06 | Storm p50 / p99 | 1.09 / 9.3 (189) | 0.30 / **7.2** (218) |
| | First token p50 / p99; discarded | 2.9 / 19.8; 0.9% | 4.0 / 15.7; 13.7% |
| | The same without standbys, one run | | 3.5 / 12.9; 0.5%, storm p99 7.5 |

- **Scarcity.** A handoff that finds no slot takes that of a stream without a token, which gave a p99 of 4.2 s. The longest stalls,
  up to 9.9 s, remained, and we guessed that those streams had found a slot on the slowest class. A handoff that is predicted to
  take over 2.5 s now also preempts if that halves it, and the longest fell to 6.0 s. Preemptions count as false handoffs.
- **A detached worker's replacement** starts after 1.5 s, not at once: most workers are back by then, and a router's crash
  detaches all its streams together. In the simulator the stall is 3.1 s instead of 3 s plus the prefill. The outlier of 4.5 s that
  prompted this did not recur in any run, before or after, so the workload does not measure this part.
- **Long contexts** broke every constant. With a threshold of 0.6 s nearly every stream qualified, and a standby overtook any primary
  that prefilled for over 8 s: 25% discarded and 44 false handoffs per 1,000. Thresholds and prices now scale with the pool's typical
  prefill, which also fixed the simulation's worse first token (7.2 to 5.5 s with doubled prompts). Standbys still gain only at the
  median there. Our guess is that the longest contexts have none ready: a worker that is free needs longer than the stream lasts.

## Early tokens and their hazards

The registry keeps up to 255 early tokens and releases them when `AssignJob` names exactly their prefix. The simulator found two cases.

- **A spliced answer.** `Prepare`, `Stop` and `Prepare` for one stream reached a worker within one round trip. The first job's
  acceptance and early tokens were credited to the second, which continued a text that it had not written. Frames name only the receipt.
  A worker now gets that stream again only after it has echoed a later ping.
- **A worker that reconnects before `Assign` arrives** lists its job without an epoch although its tokens are committed. Adopting it is
  unsafe, because a deposed leader may have replaced the job at the same prefix. It is replaced at once, and loses that pay.

[The llama-server entry](llama-server-prefill.md) has a warm and a cold handoff with a real model.
