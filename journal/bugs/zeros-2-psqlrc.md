# zeros-2: the backup command read the operator's psqlrc

**Found by** an independent tester of the fixes to damaged pages (a model).

**How it showed.** With `\x on`, the check for zeroed pages was skipped and a damaged backup exited with 0. Other settings failed a healthy backup.

**Cause.** The output of `psql` is parsed, and that file overrides `--no-align`.

**Fix.** Both calls of `psql` in the nodes' code have `--no-psqlrc`. Nothing else was tried.

**Test.** `test_check_for_zeroed_pages_ignores_the_operators_psqlrc`.

**Cost.** None.

The tester's script passes on a healthy ledger. With `--zero` its first backup is now refused, but it still exits with 1, because it expects
a refusal from the intact successor too.
