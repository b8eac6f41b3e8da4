# web-6: the page preselected a model that the key may not use

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The request then got a raw error.

**Cause.** The page knew neither the key's models nor the code `model_not_allowed`.

**Fix.** It preselects an allowed model, and explains the refusal of another.

**Test.** `test_limits_of_a_key_are_named_as_the_cause`.

**Cost.** None.
