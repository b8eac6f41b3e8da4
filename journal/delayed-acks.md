# Verifying a reader without waiting for a delayed ACK

## The problem
A stream runs only after its client's TCP has [acknowledged a probe](bugs/record-1-caller-without-a-byte.md). On a connection that
has alternated between writing and reading, Linux delays the ACK of one small segment by 40 ms. A compatibility test found that a one-token
answer took 80 to 86 ms on a reused connection, and 22 to 42 ms if the client set `TCP_QUICKACK`.

**A wrong guess:** that only reused connections wait. The TLS handshake alternates too, so every new TLS connection did.

## Options
| Option | Verdict |
|---|---|
| Our clients set `TCP_QUICKACK` | Not built. It helps no other client. |
| Pad the probe beyond one full segment | Not built. It costs 1.5 KB for each request, and a non-streaming response has no room before its status line. |
| Take the request's arrival as the proof | That was the bug. |
| **Repeat the probe in a second segment, if the first poll after 1 ms finds no ACK** | Chosen. Linux acknowledges two small segments once the application has read them. |

The proof is unchanged: the client must acknowledge a byte that was written after the challenge. A non-streaming response has only the start of its status line
for probes. Repeats get two further bytes, up to `HTTP/1.1 `, so the other probes keep their seven.

## Result
`python -m benchmarks.reused_connections`, three runs each, side by side on a 32-core virtual machine. Each value is the median of 21 one-token answers, in ms.
The values cluster at multiples of about 20 ms.

| Connection | Before: non-streaming; streaming | After |
|---|---|---|
| New, plaintext | 40, 39, 37; 40, 23, 39 | 40, 41, 41; 37, 40, 21 |
| Reused, plaintext | 94, 86, 85; 85, 81, 82 | 39, 41, 34; 36, 39, 21 |
| New, TLS | 88, 89, 84; 83, 83, 80 | 41, 41, 41; 40, 41, 40 |
| Reused, TLS | 89, 87, 84; 81, 82, 80 | 41, 42, 41; 39, 41, 21 |

`evening-peak` shows [no change](cheaper-routers.md#two-regressions) in CPU time or first tokens, probably because its prefills outlast the delay.

## Limits
Only Linux clients on loopback were measured. A client that does not read still delays its ACK, and so may another operating system. A non-streaming response
repeats only two probes, which cover its start and its end. A distant client always gets the second segment.
