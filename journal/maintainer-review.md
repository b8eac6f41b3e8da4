# A new user's, operator's and maintainer's review

## Problem

The packages were written in parallel, and each page of the manual by the author of its code. Authors do not make a
newcomer's mistakes, and do not see their neighbours' copies. So the manual was followed from a fresh clone before any
code was read, and the code was then read against its own rules.

## Following the manual

`make demo` passed as root (48 s with the installation) and as `nobody`. Every curl, Python, JavaScript and OpenAI
example ran as written once it had an API key. For the deployment guide, three routers of two processes and three
PostgreSQL ledger nodes ran with TLS as the user `nobleflow`, on loopback addresses in one network namespace, through a
drain under a stream, a rotation of the admin token and an audit. The units' commands were started by hand, and
PostgreSQL and etcd came from conda-forge: **systemd and Debian's etcd were not tried.**

| Step or mistake | What happened | Now |
|---|---|---|
| A router gets another machine's certificate | `config validate` passed. The router could dial out but not be dialed, so its peers saw it die and return over and over. | A handshake in memory at start; exit code 2. |
| Following the deployment guide | `nobleflow` was not on `PATH`, nothing copied the units, the key was unreadable for the service user, and `scripts/install-postgres` installed where `/opt/nobleflow` does not search. | The guide has those commands, and ends with a first answer. |
| `router_id` left as in the example | The log named it, but the corrected router then refused its data directory. | The guide says to empty it. |
| A volunteer joins `nobleflow dev` | The worker port was not printed. The manual's example port was that of the control endpoint, and the client port gave "expected 101". | `dev` prints it, and the worker names the mistake. |
| `volunteer enroll alice > credential` | Refused, because the output is a table. | Accepted. |
| `NOBLEFLOW_TLS_CA_FILE` exported for other commands | The worker's option had another name. | One name. |
| `chat` without any worker | It retried in silence. | A notice after 3 s. |
| `chat` without a cluster | "cluster.json has no 'routers'", for a missing file. | Says that it is missing. |
| `ledger status` with SQLite, `--version` | An error about `members`; no such option. | Fixed. |

`volunteer earnings` still shows 0 for a mistyped name. Credentials are signed and not stored, so the ledger cannot tell.

## Structure

| Finding | Change |
|---|---|
| Imports pointed one way, but nothing enforced it. | A test reads the table in `docs/architecture.md`. It also checks for cycles, for clocks and I/O in the stream logic, and the links in all Markdown. |
| `scheduling/workers/session.py`, 434 lines: frames, commands, slots, pings and timers | The session (241 lines), `job_table.py`, `monitor.py`, `pings.py` and `context.py` |
| `streams/leader/stream_leader.py`, 407 lines: the stream and its workers | The leader (325 lines) and `assigner.py` |
| Most commands repeated four or five connection parameters. | Two dataclasses and one decorator. The flags are unchanged. |
| Two copies each: the prefill cost model, the claim limits, two literal types, three benchmark constants, a test event queue | One each |
| A PostgreSQL launcher in the product that only tests and a benchmark used | Moved to `tests/` |

The obvious split of the leader was a writer object that owns the proposed offset and epoch. That puts one more object
on every token's path, on machines where cache misses decide the cost. So those fields stay in the leader, and the
assigner reads them through a protocol. To show that nothing changed, 500 simulator seeds ran before and after: both gave
50,044 tokens, 458 handoffs, 490 takeovers, the same endings and no failure. CPU time was not measured again. The
split did disarm one test, which plants a defect in a function that had moved; it failed and was pointed at the new module.

The shared cost model makes one fact visible: the scheduler predicts with the same curve that simulated workers follow.
Only its coefficient is measured, so predictions will be less exact on real models than in the benchmarks.

Left as it is:

- `bench/checker`, the load generator's event parser and `audit/` repeat product logic, because they must not share its mistakes.
- `Replica`, `Election` and `Leadership` refer to each other's types. They are one state machine in three files.
- The worker tests keep their own clock, which can fire timers late.
- Vulture found no dead code. Its reports were library callbacks, JSON fields, calls by name and accessors for the simulator.

## Defects found by reading

The simulator's seeds had found none of these.

| Defect | Why the tests missed it | State |
|---|---|---|
| A worker could hold a stream without limit by overstating the prompt's length, from which its deadlines are computed. | Simulated misbehaviour altered tokens and receipts, never counts. | Fixed: the request's size bounds the count. |
| A reader of an ended stream got keepalives for ever if the local copy stopped answering, because a local lease never expires. | It needs a paused reader and a damaged or recovering archive. | Fixed: the source releases the reader. |
| After a takeover, a stop string in the middle of the last token was missed. | It needs an entry cut between `TOKENS` and `END`, and the property test's tokens had at most three characters. | Fixed. |
| A refusal suspended the worker for 0.2 to 0.7 s even when the job was at fault (`invalid_request`), and the search tried the next worker at once. | Simulated workers never refuse a request. | Fixed: the worker is skipped only for that stream. In the simulator, with 12 nearly idle workers, three such streams cost 8 of 40 other requests a 429 before, and none after. |

The last fix has a price: a worker that refuses everything this way can delay each handoff by its round trip.

## Corrected checks, read by someone else

The checker was changed to accept a stream that expired before anyone saw its end. That also switched off its billing
rules, which had relied on the missing end being reported: any charge and any payment passed. They now apply, with
the charge bounded by the tokens received and generated. An unpaid last worker still passes there, as the stream may
have been interrupted.
