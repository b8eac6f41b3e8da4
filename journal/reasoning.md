# Separating reasoning from the answer

## Problem

With a chat template that ends in `<think>`, clients got the reasoning as the answer, followed by `</think>`.
llama-server's own chat endpoint puts it in `reasoning_content`. Workers cannot use that endpoint, because they must
return token ids, and a replacement starts in the middle of the text.

## Options

| Where the split happens | Result |
|---|---|
| The worker labels each run. | Not built. Routers would believe a worker about text again, and a label is one more thing to journal. |
| Routers switch at one token id. | Not built. It is the cheapest, but a marker is one token only in vocabularies made for it. SmolLM2 spells `</think>` with several. |
| Routers match the marker's text in Python, for every token. | Not built. Reasoning is often most of an answer, so such models would lose the batched data plane. |
| The data plane writes with the phase's template, and hands Python only the tokens that contain the marker's first byte. | Chosen. After the marker, no token reaches Python. |

The format is journaled with the stream. Sequence numbers are resume cursors, so a router whose entry for the model has
changed or gone must still encode the stream as the first one did.

## Finding the format

The server derives its parser from the template, and does not report it. So `nobleflow fingerprint` forces answers such
as `A</think>B` with a grammar, and reads how the chat endpoint splits them. With build 9222:

| Template or option | The server |
|---|---|
| Renders `reasoning_content`, and ends in `<think>` | Begins in reasoning, and skips up to two newlines after the end marker |
| Renders `reasoning_content`, and does not end in `<think>` | Skips leading whitespace, and splits only if `<think>` comes first |
| Only strips `</think>` from earlier turns, and ends in `<think>` | Begins in reasoning, and skips nothing |
| Ends in `<think>`, and mentions it nowhere else | Does not split |
| `--reasoning-format none`, `--reasoning off` | Does not split |

Reading the end of the rendered prompt, the first idea, would have been wrong in the second and fourth rows.

SmolLM2, given three examples and the first template, wrote `I add 2 and 2.\n</think>\n\nIt is 4.` The cluster and the
server gave equal `reasoning_content` and `content`, streamed and whole. No model trained to reason was available.

## Deliberate differences

- If the answer ends in part of a marker, the server drops that part. Routers deliver it, because it was charged.
- With the third template, the server puts the prompt's last newline at the start of the reasoning. Routers do not.
- An answer that continues an assistant message is not split. The first version treated it like the second row, and
  turned `The` and ` moon.` into `Themoon.`
