# Send windows

## The problem
A loaded router [reads a worker every 100 ms](alternating-reads.md), but the worker sent a frame after each step, 4.4 in that time. Each costs the router a TLS record and a packet, and the load generator 12 µs.
A plain hold saves them too, but adds its whole length to the latency.

## The design
A ping names a window that recurs with the reads. The worker holds its tokens until the window starts, and sends each one at once within it. The frame before the window arrives in time despite jitter, and a token
within it has the same chance of making the tick as it had before.

| Option for the worker's delay | Verdict |
|---|---|
| The existing round trip | An echo waits for an unknown part of the interval. Pings leave at ticks, so a worker's samples all have the same wait, and can be wrong by 50 ms for good. |
| TCP's own estimate | It ends at a proxy, and does not see the benchmark's injected delays. |
| Reading each echo at once | An estimated 0.7% of a core for one sample in 10 s, and a busy event loop distorts it. |
| **The kernel's time of arrival,** from `recvmsg` | Chosen. It is exact if the echo is in a read's last report, and an upper bound otherwise. |

The failure detector and placement use the same round trip. Its deviation now includes jitter that the tick had hidden, so a late worker gets a wider margin than before. That effect was not measured by itself.
On a kernel without these timestamps, such as gVisor's, the round trip stays inexact and a window can be out of phase. No such kernel was tested.

## Tuning
Half of the workers of each run ignored their windows, so both halves shared the noise of a busy machine. The cells are the added latency that the windows cost, in ms.

| Window, with d for the round trip's deviation | p50 | p99 |
|---|---|---|
| From 8 ms + 2.5 d before the tick until d / 2 after it | +10 | +14 |
| From 6 ms + 2.5 d before it until 10 ms + d / 2 after it | +4 | +7 |
| **From 8 ms + 2.5 d, and the worker averages the start over pings** | +3.5 | +2.5 |

**Wrong guess:** that a frame must arrive before the tick. A socket that is ready then is read several milliseconds later, with whatever came meanwhile. And each ping has its own jitter, which doubled the frame's.

## Result
In [three rounds](alternating-reads.md#results), a router got 10,700 reports a second instead of 21,200, and there were 1.01 packets per token instead of 1.37. **The routers saved 2 to 4%, and the load generator 21 to 24%.**
The p99 did not rise there. On loopback the sender's core runs the receiver's TCP, so a router behind a real interface should save more.

## The costs
- **Some latency:** 2.5 to 3.5 ms by the last row of [the tuning](#tuning). In the simulator, the median wait of an event's oldest token rose to 107 ms in one test, whose limit had been 105.
  That limit is now two ticks plus the simulator's commit time and jitter, 123 ms, so it would not notice a window that costs 15 ms. A unit test checks the window's phase instead.
- **A worker that vanishes loses the tokens that it holds.** Its streams' stalls then start earlier, by about 45 ms on average, and a silent worker is found after 150 ms instead of 100 during a storm. Both are calculated, not measured.
  So while the fleet loses workers, only a process with over 65% of its CPU in use sends windows. Single losses in calm times do pay that price.
- **Windows vanish when they are needed most.** A saturated machine delays pings and frames, the deviation grows, and a window that would start a whole tick early is not sent. Saturated routers got 22,000 to 37,000 reports
  a second, against 19,500 with slack. A limit on the deviation while the tick is long should repair that, and was not built.

One frame for each read would save the generator an estimated further 15%, but adds the window's 25 ms to every token.
