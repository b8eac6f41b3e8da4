# operations-1: a manual clawback and a conviction took the same pay twice

Status: fixed in the procedures

**Found by** an independent test of the operators' procedures (run by a model). It was a lead, which a test with a real ledger service confirmed.

**How it showed.** An operator clawed back the pay of two lies, as the manual advised after a restore. A conviction then took the same amount from the worker's honest pay.

**Cause.** The manual's clawback named only an amount, so no stream counted as clawed back.

**Options.** A conviction could deduct earlier clawbacks. But a clawback for self-dealing is the same operation with the same arguments, and deducting it would leave a liar its pay.
No rule can be right in both cases, so the clawback must name its stream.

**Fix.** The procedures now use one clawback for each stream, with the id `audit:RECEIPT`. The ledger already applied that id once. A clawback with any other id still counts for no stream.

**Test.** `test_conviction_repeats_no_clawback_that_names_its_receipt` shows both kinds of id.

**Cost.** One command for each stream. A pardon restores these clawbacks too.
