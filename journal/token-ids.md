# Workers send token ids only

## Problem

Outside tests wrote a 15-line worker that answered every job with `max_tokens` tokens of id 999999 and the text `""`.
It served 13 of 30 requests, each empty and charged 2,000 credits, and earned 26,000. The router had three limits on
what a worker sent (the count, the size of a text, the mean size) and no way to know whether a text belonged to its id.
Billing counts ids and users read text, so as long as a worker supplies both, it can make them differ.

## Options

| Option | Verdict |
|---|---|
| Keep the texts, and bound the share of empty ones | The worker sends one space per token instead. The ids, which the next worker continues from, still need not spell the text. |
| Keep the texts, and compare them with a vocabulary | The router needs the vocabulary anyway, and the texts are then only a cost. |
| **Ids only; the router renders** | Chosen. A worker cannot send text that its ids do not spell. |

A prototype had measured ids against text at 50,000 tokens/s per process: the same CPU (9.7-9.9 against 9.5-10.0 µs per
token), and 9.4 journal bytes per token instead of 21.9.

## What is checked

| Claim | Check | Why this bound |
|---|---|---|
| Ids | Below the vocabulary's size | |
| Tokens that render nothing | 8, and one in 8 of an epoch's | Real answers have a few control tokens. Incomplete characters cannot pile up: a fourth byte completes one or makes it U+FFFD. |
| Speed | 256 tokens, and `max_tokens_per_second` (2,000) since the epoch began | A small model on a fast card passes 1,000. An epoch inherited in a takeover gets the resume window's worth, because clocks of two machines are never compared. |
| `length` | Only at `max_tokens`, or when the context is full | |
| `stop` | Not with `ignore_eos` | |
| An empty answer, an invalid prompt | Two workers must agree ([stream progress](stream-progress.md)) | Either fails a request at no cost to the liar. |

A violation discards the run, replaces the worker, quarantines it, and logs its id. Throttling a worker that is too
fast was considered: it would hold tokens back and still pay for them.

**Not checked:** whether valid ids at a possible speed are a good answer. The first 256 tokens of a worker that dumps
random words are delivered and charged, although it earns nothing for them.

## Details that took thought

- **Who names a job.** Reports need a number instead of a 59-character receipt. If the router chose it, a standby that
  reconnects would have none until its `assign`, and could not report its prefill. The worker chooses it, and announces
  it in `accepted` and `hello`. TCP's order then rules out a stale use.
- **Where text is rendered.** Rendering at the client's router would send only ids between routers, but every router
  would need every retained stream's vocabulary and a decoder state per reader. The stream's source has the whole log,
  so it decodes without state: it looks back over at most three bytes.
- **Changing `models`.** A stream is pinned to a vocabulary by digest. Refusing to follow a leader with an unknown
  vocabulary would have made a rolling change of models impossible, so members fetch it from each other instead.
- **Journal format 1** stored text, and the old simulated model's text was not a function of one id. Those records are
  read as they are: a stream has stored texts for its first tokens and rendered ones after them. Rewriting the files
  was rejected, because the three members upgrade separately and must keep identical logs.
- **Early tokens** carry the length of the prefix that they continue instead of an epoch. Prefixes are committed tokens
  and only grow, so the length identifies one.
