# launch-2: the loss of one model's last worker was not reported

Status: fixed

**Found by** a tester who tried the product as a new operator (a model).

**How it showed.** With two models, the last worker of one was killed. `status` exited with 0, and the 429 blamed the wallet's share.

**Cause.** The status summed the workers of all models, and admission had one message for every request without a slot.

**Rule.** Capacity is reported for each model. One that has had a worker and has none is `down`, and its refusals say so. See [the decision](../diagnosis.md).

**Test.** `test_loss_of_one_models_last_worker_is_reported_by_name`.
