# compat-6: reasoning_tokens was always 0

Status: fixed

**Found by** a tester who applied other projects' public bug reports (a model).

**Rule.** The count is that of the tokens up to the one that completes the end marker, or of all if none does. It is 0 without a start marker.
Every reader starts at offset 0 and already sees the tokens that may hold the marker, so each computes the same count from the journal.

| Option | Result |
|---|---|
| Journal the count with the end | Not built. The leader would have to match markers, and stored answers would lack it. |
| Look at every token of a whole answer | Not built. It moves all tokens from the data plane to Python. |
| **Whole answers intercept the same tokens as streams** | Chosen. |

**The other constants.** A reasoning item was always `completed`, even if `max_output_tokens` had cut it. It is now `incomplete` then.
`cached_tokens` stays 0, although a worker may reuse part of a prompt: workers do not report that yet, and the SDKs require a number.
A model's `created` is 0 for the same reason. The empty `tools`, with `tool_choice` `none`, describe what the model got.

**Test.** `test_usage_counts_reasoning_tokens`, for both APIs, whole, stored, streamed and resumed, and
`test_reasoning_that_is_cut_short_is_incomplete`.

**Cost.** For a whole answer of a reasoning model, Python sees each reasoning token that has the marker's first byte. It was not measured.
