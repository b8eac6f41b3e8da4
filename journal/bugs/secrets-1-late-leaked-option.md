# secrets-1: `--leaked` was accepted when it could no longer work

**Found by** a review of the fixes to the pay after a rotation (a model).

**How it showed.** By reading: `secrets rotate --step retire --leaked` exited with 0 although the earlier steps had run
without that option.

**Cause.** The option only stops renewals, which happen before `retire`. Forged credentials could already have been
renewed.

**Fix.** That command is refused, and names the steps that do work. Nothing else was tried.

**Test.** `test_leak_that_is_first_reported_at_retire_is_refused`, which fails without the fix.

**Cost.** The operator needs a second rotation.
