# handoffs-9: a worker without a fault was replaced as slow

Status: open

**Found by** the cluster simulator.

**How it shows.** `python -m tests.simulation.cluster prices 1170` fails in `check_handoffs_have_causes` at ef8bc60c. The run
injects no fault. A worker with two slots, which decodes 15 and prefills 400 tokens a second, loses a stream at offset 15 with
the cause `slow`. Its nominal decode step is below `MIN_SLOW_STEP_SECONDS`. The other 39 seeds from 1160 to 1199 pass.

**Cause.** It is not known. The worker also had another stream's job, so that job's prefill may have lengthened the decode
steps that `_check_decode_speed` in `scheduling/workers/detector.py` judges. That guess has not been tested.

**Test.** There is none. The failure repeats with that seed, but no smaller workload has been built, and a test of one
seed would change its result with any unrelated change of timing.
