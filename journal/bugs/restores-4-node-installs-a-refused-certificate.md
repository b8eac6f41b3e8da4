# restores-4: a ledger node installed a certificate that it had refused

Status: fixed

**Found by** an independent test of the operators' procedures (run by a model).

**How it showed.** After an untrusted renewal, a secret's rotation or a crash of PostgreSQL made a node serve it. No client reached the ledger once all three had.

**Cause.** The accepted files belonged to one attempt of the node, and each restart of its servers began another. A router keeps its own for as long as its supervisor runs.

**Fix.** `run_node` creates them once. That also ends the leak of one descriptor for each attempt.

**Test.** `test_ledger_node_keeps_its_certificate_when_it_restarts_its_servers`. Both first cases pass on real processes.

**Cost.** None. A refused renewal still shows only in the log.
