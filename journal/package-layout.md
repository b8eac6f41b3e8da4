# Package layout

**Problem.** `journal/`, `streams/`, `router/` and `ledger/` were flat, with up to 46 modules each. `journal/` mixed consensus with archives and deletion, and
64 test modules imported helpers from other test modules. Parallel work could not be divided by directory.

**Choice.** Each of the four is divided by job, in one commit without a change of behaviour (1506524c, 672 files). A script made that commit, so it
could be repeated on a moving branch until the last open change had landed.

| Option | Outcome |
|---|---|
| One support module for each test module that others imported | 57 modules, many under 15 lines |
| **Support modules by subject, and a separate one only where names collide** | About half as many. A test now forbids importing a test module. |
| Shared fixtures imported where they are used | Needs two `noqa` comments for each use, so they are pytest plugins instead. |
| `ledger/client` as a package | It has two modules, and keeps its import path. |
| The benchmark as its own distribution | Not done: `nobleflow bench` must keep working with the `bench` extra. |

**Wrong guess.** mypy, the collection of all tests and the mutants' patterns passed, and seemed enough. The full run then had 70 failures and errors, nearly all of two kinds that
no static check sees: module paths that tests build from parts for `monkeypatch`, which broke every seeded scenario, and a `Path(__file__).parents` in a helper that had moved
one level down. Run one test of each directory before landing such a move.
