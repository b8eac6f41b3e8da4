# A worker that runs its own llama-server

## Problem

A volunteer had to find the right GGUF file, and start llama-server with the right context, slots, cache and template options. Each mistake ended in a refusal. A pause also left the model in the GPU's memory, which the game needs.

## Design

The model's entry gains a `source`: a URL, a SHA-256, a size and a few options. Routers already send their entries to a worker whose fingerprint they refuse, so the worker first declares `unverified`, and no new frame was needed.
The same path makes a running worker follow the operator's change of a model. After the start, the worker examines its server like any other, so a wrong option still ends in an explanation.

| Question | Choice | Rejected |
|---|---|---|
| Which options may a router set? | A list of those that change prompts or the model, none of which names a file. An entry with any other is refused. A template file travels as text. | A list of forbidden ones: llama-server gains options every week, and some write files or run tools. |
| Which file may it write? | The digest names the file, and the volunteer's own `--model` the directory. The size and the free space are checked first, and a new version deletes the old one. | The URL's file name |
| Which addresses may it request? | HTTPS only, checked at every redirect. Loopback is allowed if all routers are on loopback too. | Plain HTTP, which the digest would make safe for the file, but not for the volunteer's network. |
| Who ends the server after a SIGKILL of the worker? | A supervisor process that waits for the end of its input, and then deletes the saved contexts too. | `PR_SET_PDEATHSIG`, which exists only on Linux and deletes nothing. |
| Two workers that download at once? | Both write the same bytes at the same offsets. | A lock, which differs by system. |
| Shared or separate contexts? | Separate. The server reports at most the trained context of a shared one, which would cost slots. So this server has no extra sequences. | |

## What remains

- llama-server must be installed. The right build depends on the GPU.
- A resume hashes the file and measures the server again, which takes seconds for a large model.
- Models in several files, adapters and downloads that need a login are not supported.
- It ran only on Linux, with a generated model from a loopback server. No download over HTTPS was tested.
