# Changing the configuration without a restart

## Problem

In 0.4.0, adding a model or changing one of its fields restarted every router, and a restart ends the open calls of plain OpenAI SDKs
unless the drain waits for them. Prices will be fields of a model's entry, and will change more often than models do.
Nothing compared the routers either. With another list of `models` on one of three routers, two answered 404 and `status` exited with 0.

## Who reads the files

Every process follows the secrets and certificate files by itself, so the first design did the same for the configuration. It was not built, for two reasons.

| Step, for a vocabulary of 262,144 tokens (3.8 MB of JSON) | CPU time in three runs, on a loaded machine | Where it runs now |
|---|---|---|
| Parse and pack the file | 74 to 89 ms | The supervisor, once |
| Decode the packed form | 0.5 to 0.7 ms | A thread of each process |
| Compute its digest | 3.3 to 5.8 ms | The same thread |
| Append it to the data plane's table | 1.0 ms | The event loop, at its first stream |

The parser is a few long C calls that hold the interpreter lock, so a thread would have stalled the streams of every process for most of that time.
And processes that read at different moments can accept different contents, while one that is restarted would need the last valid contents of each file.

So the supervisor alone reads and validates. It appends each result to a file in memory, which its processes check ten times a second. A forked process inherits
the supervisor's current state and the offset that belongs to it, so it runs with what its siblings have, even if the files are invalid or gone.
With a pipe for each process, a paused process could block the supervisor. The costs are that the supervisor notices a crash later by the time of one load, that a
hung file system under the configuration blocks it, and that the file in memory and the data plane's table keep every vocabulary until the router restarts.

Storing the models in the ledger would make routers agree by construction. But a router could then not start with its models during an outage of the ledger,
and an operator could no longer try a change on one router.

## Half-written files

A truncated JSON or PEM file is invalid, but most prefixes of a TOML file are valid: they lack a model, a sampling value or the last digits of a number.

| Option | Result |
|---|---|
| Apply each valid content, as for secrets | An editor's or a copy's intermediate state removes models. |
| Wait until the file has been stable for a second | It covers writers that finish, but not a full disk or an interrupted copy. |
| Reload only on SIGHUP | It is safe, but unlike the other files, and a forgotten signal leaves a change for the next restart. |
| **Wait for a stable file, and require SIGHUP if a key has vanished or the final newline is missing** | Chosen. A test tries every prefix of a file. |

One case remains: a file that is cut at the end of a line within newly added text looks like a smaller addition. `status` shows it if another router got the whole file.

## Workers and streams

Closing the connections of affected workers would have been the exact equivalent of a restart, but it interrupts their jobs, and a worker whose job has no epoch yet
would be refused. Instead, a pool lasts as long as its model's name and fingerprint, which are all that a worker declares. A new vocabulary only changes the pool's key.
The workers of a removed pool are handed to `UnservedModelWorkers` on their present connections, and guests of an added model are asked to reconnect.

A stream already stored its vocabulary, fingerprint, context size and sampling values, so it needed nothing new. As after a restart, its handoff needs a router that
still offers that fingerprint and vocabulary. Keeping removed pools open for handoffs was rejected, because it needs a cluster-wide count of each version's open streams.

Reading the request path found two lookups that assumed a fixed list of models, and would have ended the process for a request that waited across a change:
the model's digests in `create_stream`, and its pool in `is_denial_certain`. The first now keeps removed names, and the second tolerates a missing pool.

The scheduler's and the journal's settings still need a restart. Many objects copy them or derive deadlines from them, and nobody changes them routinely.

## Comparing routers

Each process reports its shared settings in the status that `/admin/status` already collects, so the gossip is unchanged. A model's fields are listed
by reflection, so a new field is reloaded and compared without further code. A setting is compared only among the processes that report it, so a release that adds
one does not differ during its rolling upgrade.

Exit code 4 conflicts with the runbook's "restart one router and wait for exit code 0": after the first restart with a new `retention_seconds`, that wait would never end.
`status --ignore-config` exists for that. For the same reason, a setting that awaits a restart is shown but does not change the exit code.
No test or audit procedure waits for exit code 0 while models differ.
