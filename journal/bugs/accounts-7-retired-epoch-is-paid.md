# accounts-7: a restarted worker was paid for an epoch under a retired signing secret

**Found by** a review of the code (a model), and confirmed in simulation.

**How it showed.** A worker wrote the start of an answer under a secret that was then retired, restarted with a new credential, and got
the same stream again. It earned all 100 tokens, even if the secret had leaked and anyone could have written the first epoch.

**Cause.** The leader judged only the last epoch, while the amount summed all epochs of that credential id, which a rotation keeps.
This is [lifecycle-1](lifecycle-1-replaced-credential-is-paid.md) for secrets.

**Fix.** The leader judges every epoch by the same rule, and END lists the revoked ones. A restored job's secret counts for its own
epoch and later ones. This waits for cluster version 2, because a leader of 0.5.0 would repeat the settlement with another amount.

**Rejected options.** Paying only the epochs of the last one's secret needs no new field, but takes the pay of a worker that renewed in time.

**Test.** `test_epoch_of_a_retired_secret_is_paid_only_after_a_timely_renewal`.

**Cost.** One byte in each END, and one check for each epoch.
