# A small installation that runs on Windows

## Problem

Everyone installed 198 MB, 142 of them for the benchmark's plots, and the worker could not be installed on Windows,
where volunteers play.

## Extras

| Installation | Without / with bytecode |
|---|---|
| aiohttp and msgspec: the Python client | 14 / 18 MB |
| With Typer, which brings pydantic, Rich and Pygments | 28 / 42 MB |
| With picows: a worker | 32 / 46 MB |
| With uvloop too | 14 MB more, so over the goal of 50 |

So the command itself is an extra, and the worker uses asyncio's own event loop on every system. It has one connection,
so uvloop gained it nothing that matters. The client misses its goal of 12 MB: aiohttp alone is 8 MB with bytecode.
httpx2 and its dependencies take 4.5 MB against aiohttp's 14. But with 300 concurrent streams on a busy machine, it cost 199
to 215 µs of CPU per event against 64 to 70, in three alternating runs each. So the client keeps aiohttp.

A command checks for its extra before it imports anything. Catching `ModuleNotFoundError` would have been shorter, but
`dev` would fail in a child process, and `bench` only after its run.

## Pausing

| Option | Result |
|---|---|
| Signals | Windows has no spare ones, and a launcher would need the process id. |
| A local port | It needs authentication, because web pages can reach it, and a way to find it. |
| A file that workers poll every 0.1 s | Chosen. It also holds for a worker that starts during the game. Each wrapped program has its own file. |

A pause gives notice and disconnects, and a resume starts a new agent on the same generator. Routers already handle
both, so the protocol has no pause.

## Wine

conda-forge's Python 3.11 for Windows under Wine 8.0, against Linux routers, in plaintext and with TLS: `worker` with the
simulated model, a UTF-16 credential file, `chat`, the three forms of a pause, a router killed mid-answer, and Ctrl-C.
In plaintext, also `fingerprint` (equal to Linux's) and `worker` on a Linux llama-server. All worked.

Not run: Windows itself, `pip` on it (the Windows wheels were installed from Linux), llama-server for Windows, a game
launcher, and Ctrl-Break. Wine 8 lacks a library that recent Rust builds import, so pydantic was 2.6.4 instead of the
locked version. It also lacks a function that Python 3.12's `platform` module calls.

## A server that differs, or is not there

A fingerprint hashes the context size too, so a volunteer with a larger context was refused, and saw only two hashes.
A new fingerprint of several parts would have invalidated every router's entry and every old worker. Instead the rejection
lists the routers' models. The worker computes its fingerprint again with their context size, and if that matches, limits
itself to it and reconnects. That costs one refused connection. Optional hashes of the parts let it name any other difference.

The vocabulary's export took tokens without text for control tokens, and `--special` gives them text. It now also compares
tokenization with and without `parse_special`. For SmolLM2-135M on build 9222, the export is byte for byte the same with and
without that flag.

The worker asks for the server's properties twice a second, so an idle one withdraws its slots too. After a restart it
examines the server again, which may now have another model.
