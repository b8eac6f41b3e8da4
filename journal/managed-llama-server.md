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

## The trial with TLS

Two workers joined a cluster with TLS by invitation, and downloaded SmolLM2-135M (138 MiB) over HTTPS. The first download was cut at 50 MiB and resumed there. The second worker served 6 s after its start, without a cut. Four answers of 150 tokens
each ended whole and were charged 150: through a killed llama-server, a pause, a killed router and a killed worker. The server was back after 4 s, and was gone during the pause and after the worker's SIGKILL.

Ten hostile entries were each refused with an error, and none wrote outside the cache: options that write or read files or run tools, also as a value or with `=`, shell syntax in a template, `../` in the name, a wrong digest, a petabyte, a redirect to `file:`, and a malformed value.

| Fault | Found by | Fix |
|---|---|---|
| Over TLS, a worker never got the routers' entries if they were long, and retried for ever. asyncio decrypts one buffer in each pass, and discards the rest at the end of the input. Plaintext tests could not show it. | The trial, with 11 entries | Under TLS, the buffer holds a whole read of the socket. |
| aiohttp's `trust_env` sent the `default` login of `~/.netrc` to the host that the router named. | Reading, then reproduced | The worker takes only the proxy from the environment. |
| A download ignored `--tls-ca-file`. | Reading | It trusts that file and the system's authorities. |
| A failing download printed nothing, because the worker had already said that it waits. | Reading | Each new reason is printed. |
| A response without a length that ended early, or a damaged partial file, ended the worker and blamed the operator. | Reading | The first is resumed, and the second starts again. |
| Options beyond the system's limit for a command line were not refused. | Reading | They get an error. |

## What remains

- llama-server must be installed. The right build depends on the GPU.
- A resume hashes the file and measures the server again, which takes seconds for a large model.
- Models in several files, adapters and downloads that need a login are not supported.
- It ran only on Linux, without a GPU, and with downloads from a loopback server.
