# release-2: `nobleflow secrets` failed with only the `cli` extra

**Found by** the packaging test, traced by a developer (a model).

**How it showed.** `nobleflow secrets --help` raised `ModuleNotFoundError`.

**Cause.** The option `--permanent` imported the ledger's client for every command.

**Fix.** Only that option imports it, and names the missing extra.

**Test.** `test_each_extra_runs_its_commands_and_names_the_missing_extras`.

**Cost.** `--permanent` needs the `router` extra.
