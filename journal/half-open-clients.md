# Telling a vanished client from a slow one

## Problem
Billing follows the reader, so a client that vanishes without a FIN must be detached within about 5 s. A slow reader
must not be: it is served from the journal at its own pace. The plan was `TCP_USER_TIMEOUT` of 5 s on the listener.

## Wrong guess: the timeout only counts unacknowledged data
Linux also applies it to the time spent with a zero window, even when the client answers every window probe. Experiment
on loopback (Linux 7.3, one run of 25 s each): the server writes 95 bytes 40 times a second, and the client has
`SO_RCVBUF` 4,096 and reads once a second.

| Client reads | `TCP_USER_TIMEOUT` 5 s | No timeout |
|---|---|---|
| Nothing | Cut off at 6.8 s | Stays connected |
| 200 bytes/s | Cut off at 6.8 s | Stays connected |
| 1,000 bytes/s | Cut off at 14.4 s | Not run |
| 2,000 bytes/s | Stays connected | Not run |

The receiver reopens its window only after a large part of its buffer is free, so even a steady reader holds it at zero
for seconds. `TCP_INFO` showed the difference from a dead peer: the count of unanswered probes never exceeded 1.

## Options
| Option | Outcome |
|---|---|
| Raise the timeout when the transport pauses writing | Too late. The window closed after about 1.5 s, but the first `EAGAIN` came at 5.7 s even with `TCP_NOTSENT_LOWAT` of 16 KiB, 1.1 s before the cut. A slower answer would never pause in time. |
| Poll for a zero window, raise the timeout, lower it afterwards | Not built. It needs the same polling as the next option, plus state for each connection, and a reader that vanishes while the timeout is raised needs that option's rule anyway. |
| Only time since the last acknowledgement | Wrong: window probes back off, and the live reader showed gaps of 6.1 and 7.6 s. |
| **Poll `TCP_INFO` once a second** | Chosen. A connection is half-open if nothing was acknowledged for 4 s and a [retransmission](billing-under-overload.md) or two probes are unanswered. Detection takes 4 to 5 s. A connection is skipped until its silence can have reached 4 s. |

TCP keepalive (after 2 s, every second) makes the same rule cover a non-streaming request, which writes nothing.
`TCP_USER_TIMEOUT` remains at 5 minutes, where its treatment of a zero window is what we want: it closes a client that
never reads.

The poll costs 3.5 to 6.0 ms per 1,000 readers (nine passes, AMD EPYC virtual machine, load average 28 on 32 cores),
which is 0.09 to 0.15 µs per token at 40 tokens/s.

On a three-router cluster at 45 tokens/s, three clients that went half-open were charged 191, 221 and 191 tokens beyond
what they had received, which is 4.2 to 4.9 s. Those tokens stay readable when the client returns.

## Limit
A reader that vanishes while its window is zero is disconnected only after two more probes, which Linux spaces up to 120 s
apart. `TCP_RTO_MAX_MS` would cap that, but needs Linux 6.15. Its [billing pauses](bugs/known-15-vanished-slow-reader.md)
after 5 s.

## Behind HAProxy
The proxy holds the client's socket, so it must make the same distinction, and it cannot poll `TCP_INFO`.

| Setting | Half-open, streaming | Half-open, not streaming | Slow reader |
|---|---|---|---|
| `tcp-ut 5s` | Detected | Never detected | Disconnected |
| `tcp-ut 5s`, `clitcpka` | Detected | Detected | Disconnected |
| `clitcpka` alone | Not within 15 s: no probes are sent while data is unacknowledged | Detected | Connected |
| **`clitcpka`, `net.ipv4.tcp_retries2=4`** | Detected | Detected | Connected |

`tcp_retries2` counts only unanswered transmissions, but it is a setting of the machine, and `tcp-ut` overrides it. So
`haproxy.cfg` drops `tcp-ut` only when the systemd drop-in that sets it is installed. A forgotten file then disconnects
a slow reader, which can resume, instead of billing a vanished one.

## A killed router behind nginx
With only `proxy_pass`, nginx speaks HTTP/1.0, where the close of the connection ends the body. The kernel closes a
killed process's sockets with a FIN, so both SDKs returned a fragment without an error. Chunked encoding is forbidden
in an answer to HTTP/1.0, and no unfinished event makes the SDKs raise. Such a response therefore sets `SO_LINGER` to
zero until its last byte has reached the kernel. A kill then sends a reset, and nginx aborts its own response.

## Test
A socket filter that drops every incoming packet makes a loopback client half-open without privileges
(`tests/unit/api/test_connections.py`). The same test keeps a stalled reader connected through two such detections.
