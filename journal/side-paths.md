# Side paths

`benchmarks/side_paths.py` times each path together with 16 observer streams. The observers found the worst defect: the
time of the path itself looked harmless. Current figures are in docs/performance.md.

## Backlog reads blocked the event loop
A resume of 32,000 tokens took 49 ms, as expected. But 48 of them at once stopped the observers for 2.7 s, five election
timeouts, and any customer could cause that.

A backlog is read in parts of 16 KiB, each requested when the previous one arrives. That paces a remote source. A local
source is addressed through the same outbox, and the core delivers local messages until none is left, so the whole
backlog of every reader ran inside one callback.

| Option | Verdict |
|---|---|
| Rely on socket backpressure | The original design. The gap shows that it does not stop a fast reader in time. |
| One part per reader per flush | Not built: the work per flush grows with the readers, and more than 16 streams in turn would miss the archive cache on every part. |
| Four parts per flush, shortest backlog first | Chosen. The work is bounded, few streams are in use at a time, and a client that only reconnected goes first. |

| Longest gap, ms | Before (busy machine) | After (busy machine) | After (idle machine) |
|---|---|---|---|
| 48 native reads of 32,000 tokens | 2,669 | 196 | 79 |
| The same through the Responses API | 2,013 | 127 | 130 |
| The same with the Python client | 1,044 | 92 | 81 |

The cost: a busy process flushes every 10 ms, so by calculation it replays at most 6.5 MB/s, and a lone reader of 32,000
tokens needs about 0.4 s there. A waiting reader renews its lease as paused, or each renewal would fetch a part.

The [tick of 60 ms](tick.md) made that cost six times as large. 48 simultaneous resumes of 32,000 tokens take 8.5 s, against about 5
for 0.2.0 and 1.6 without ticks, all on a busy machine. Eight parts per tick gave 4.9 s, but would delay live tokens. So replay is now
a step of its own, eight times per tick, and no longer runs between the workers' reads and the proposal. Commit 4acaadf
ran alternately with its parent, at a load average of over 50. The second run after the change met a slow host.

| 48 simultaneous resumes of 32,000 tokens | Before, s | After, s | Other streams' longest gap, ms, before | After |
|---|---|---|---|---|
| Native API | 11.1, 9.3, 9.9 | 2.3, 3.5, 2.3 | 57, 59, 57 | 59, 85, 60 |
| Responses API | 11.3, 10.4, 12.8 | 5.1, 13.2, 3.6 | 172, 62, 89 | 63, 404, 51 |

## Free requests stalled paid streams
Four parts per flush bounded only the later parts of a backlog. The first came with the subscription, a receipt could
have any number of readers, and bodies had only a limit each. The table gives the longest gap of five streams at 40
tokens/s while one wallet sends each burst to one of three routers. Each cell is one run on a shared 32-core machine
with a load average of 4 to 9; the idle gap was 0.05 s. Worker protocol 2 arrived between the second and third column.

| Burst | Before | Reader limit, time budget | Also 64 accepts per poll | Also no long first part |
|---|---|---|---|---|
| 3,000 readers of one open stream | 2.38 s | 0.60 s | 0.18, 0.26 s | 0.15 s |
| 20 Responses re-reads of 20,000 tokens, four stop strings | 0.35 s | 0.10 s | 0.08 s | 0.07 s |
| 480 such re-reads of 500 tokens | 1.87 s | 0.37 s | 0.36-0.56 s | 0.11 s |
| 2,000 incomplete bodies of 2 MiB | 1.23 s, 3,746 MB | 0.29 s, 385 MB | 0.35 s, 356 MB | 0.32 s, 355 MB |

- **Replay is budgeted by measured time,** because a token's cost depends on the encoding and the stop strings. The
  price is that long re-reads take four times as long. A backlog of up to 128 tokens, as after a reconnect, is exempt.
- **Wrong guess:** discarding a long first part at the edge would be cheap enough. The source had already rendered it.
  Now a subscription gets a long part only when the replay queue has granted it.
- **Refusing is not free:** 3,000 refusals in one poll took 0.6 s, so listeners accept in batches.
- **Bodies use the dynamic threshold of shared switch buffers:** a wallet may hold as much as remains free. A fixed
  share fails once enough wallets use theirs. Evicting the largest holder's uploads would let one wallet use the whole
  limit, but needs cancellation of other requests, for memory that no honest wallet needs. The remaining peak probably
  consists of the first read of each refused connection; it was not investigated.

## A cancelled TLS dial aborted the process
The first reconnect storm with TLS killed a load process with SIGABRT and no message. `strace` showed a descriptor that
was closed without being removed from epoll, reused, and then an abort in libuv's batch of `epoll_ctl` calls.

If `create_connection(host, port, ssl=...)` of aiofastnet 1.2 is cancelled just as the handshake ends, it starts an
asynchronous TLS shutdown and then closes the socket itself. The reader stays registered for the next socket with that
number. The window is one iteration of the loop, which is long in an overloaded process whose dials are timing out.
Workers and peer links both dialed this way.

Wrong guesses: resets, refusals and silent servers during the handshake; none of them reproduced it. The fix connects
the socket first (`network/dialing.py`), so that only the transport closes it. The first regression test passed on the
old code too, because uvloop's `remove_reader` always returns None.

## Long prompts that arrive together
Retimed on an 8-core virtual machine with new sizes, this was the worst gap: 606 ms, beyond the election timeout.

| Longest gap beside 48 prompts at once, ms | 32,000 ids | 97,000 ids | 32,000 tokens as text | Last acceptance of 97,000 ids |
|---|---|---|---|---|
| The benchmark as it was | 219 | 606 | 88 | 480 |
| With the prompts' workers outside the observers' process | 122, 143 | 170, 188 | 78, 108 | 507, 495 |
| Also charging 15 ns per byte of a large body | 27, 32, 31 | 46, 51, 39 | 83, 69, 73 | 1,386, 1,409, 1,392 |

- **Wrong guess: that decoding the ids caused the gap.** Packing them in a compiled loop left it at 213 to 219 ms. That
  showed that the benchmark measured its own workers, which decode each prompt in the observers' event loop.
- **The rest was work that no budget saw.** The body limiter charged only the decoding. Packing, three copies in the
  journal and the worker's frame come later, and together, when the ledger answers a batch. The constant is the measured
  time of a burst over its bytes. Measuring those steps instead would need a timer in four packages.
- **The price** is that the last of 48 very long prompts waits three times as long. Its prefill takes a minute or more.
- One run of the resumes on a disturbed host took 749 ms for 130,000 tokens instead of about 150.

## Not fixed
- **Restart of all routers with TLS:** a stall of 14 s against 2 s in plaintext, and no recovery within 20 s at twice
  the load. Smaller TLS buffers were a wrong guess: they cut virtual memory from 560 to 69 KB per endpoint, but neither
  resident memory (50 KB) nor CPU. A profile put over half of the 10 ms per handshake in generic elliptic-curve code,
  because the test machine's OpenSSL configuration puts P-384 first. We left that configuration as it is. The load
  processes were saturated too, so the routers' share is unknown. Accepting only 8 connections per poll, so that
  handshakes cannot fill one pass of the loop, gained nothing: one pair of runs on a busier machine gave a p99 of 15.6 s
  with it and 12.5 s without, so it was not kept. Next: measure with X25519 and separate load machines.
- **The Responses API reads a whole stream to send its last event:** about 40 ms for 32,000 tokens, and 130 for 130,000. Its closing events need
  the whole text.
