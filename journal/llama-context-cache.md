# Contexts in host memory on llama-server

## Problem

A slot kept its last conversation, but another user takes it long before the first one returns. llama-server has a host cache (`--cache-ram`), which we cannot use: it gives a saved
context to any prompt with the same start, so one wallet could time guesses at another's prompt. Nor can it be listed, or made to forget an entry.

The policy is [shared with the simulated worker](../src/nobleflow/worker/context_cache.py). This entry is about the copies. All figures are from build 9222 on three threads of a busy AMD EPYC. No GPU was available.

## Where a copy lives

The server can save a slot only to a file in its `--slot-save-path`. With Granite 4.0 350M (28 KiB per token) and a tmpfs, by the server's own timings, three runs each:

| Tokens | Save, ms | Restore, ms |
|---|---|---|
| 64 | 1.7 | 1.1 |
| 256 | 6.0 to 7.2 | 3.7 to 5.1 |
| 1,024 | 22 to 24 | 13 |

That is 1.3 and 2.2 GB/s. At the 128 KiB per token of Llama 3 8B, it would be about 10,000 and 17,000 tokens/s, before any transfer from a GPU. So the second copy of the first option below would matter.

| Option | Result |
|---|---|
| The worker reads the file into its own memory, and writes it back | Not built. It works on every system and leaves nothing after a crash. But a restore would first write the file, which by the figures above makes it nearly three times as long. |
| Files in any directory | Rejected. They contain the prompt's token ids, and would reach a disk. |
| Files in a private directory of a tmpfs | Chosen. Windows and macOS have none, so there only the slots keep conversations. |

The worker times three copies at its start, and every later one. Decisions take effect at once, so that `accepted` can report the hit, and the server's part runs as a step of its own.
Only those operations and completed calls change what the worker believes a slot to hold. A call reuses the cache only if that record has the job's scope, so a failed restore or a job that is stopped in between costs a prefill and nothing else.

## A restore keeps the previous wallet's checkpoints

For sliding-window and recurrent layers, the server keeps checkpoints with the slot, and neither saves nor replaces them. We suspected that from its source, and confirmed it with a generated Gemma 3:
wallet A's conversation was restored after wallet B had used the slot, A edited its prompt, and the server's log showed that it loaded the checkpoint at B's position 614. So A's answer was computed from B's state.

A call of one token without `cache_prompt` drops the checkpoints, so one precedes each restore. It costs one token's time. The same call erases a deleted conversation, also on a server without `--slot-save-path`.
We first counted it in the restore's time. A short restore then predicted 0.66 s for a long one that takes a few hundredths.

In that case the worker still reports the common tokens as cached, although the server evaluates them again.

## Extra sequences

They need `--kv-unified`, which the worker used to limit to one slot. It now divides the shared context by the model's, and offers up to two more of the server's slots as extra sequences. The same rule serves the
default server, whose four slots may or may not be shared: it is safe either way. A job reserves its prompt plus `max_tokens`, a standby too.

When the shared context is full, the server clears any slot that is not in a call, and between two steps that includes those of running jobs. So the worker displaces idle conversations before a job needs their room.
The server reports at most the model's trained context, so a larger shared one is used only up to that size.

## A chat through HAProxy

`examples/llama_handoff/conversation.py`: SmolLM2-135M Q8_0, three routers, and three workers with one slot each. At least two other wallets used the chat's worker between its turns. Seconds to the first token, in three alternating runs:

| Turn | Prompt | Cached | With host memory | Without, and nothing cached |
|---|---|---|---|---|
| 1 | 1,530 | 0 | 9.3, 8.3, 8.7 | 8.7, 8.7, 10.1 |
| 2 | 1,587 | 1,545 | 3.3, 3.3, 3.7 | 9.6, 8.0, 9.9 |
| 3 | 1,685 | 1,602 | 0.8, 1.4, 2.0 | 12.3, 7.6, 8.1 |

Deleting a response removed its file, and no other, in 0.26 to 0.39 s.

Turn 2 adds fewer tokens than turn 3, and is slower. That is [the slow path for fewer than 64 tokens](llama-server-prefill.md#the-size-of-a-chunk): after 1,030 cached tokens, 42 took 3.9 s and 64 took 1.1 s. With `--flash-attn off`, 42 tokens
took 1.3 s, but the cold prompt 16 s instead of 6 (one run each). Stepping back to fill a batch of 64 might gain a factor of three on this build, and would harm recurrent models. It was not built.
