# load-5: after packet loss, a cut-off router moved its workers too late

Found as load-5 by the independent tester who checks recorded loads (a model).

## How it showed

After four short drops and a partition, the worker moved after 4.4 s, and had been replaced after 3.2 s.

## Cause

Late frames had raised that router's timeouts, but not the leader's.

## Fix

If a leader has been silent for 1.5 s and no frame has arrived late in that time, the worker is moved whatever the
timeout factor.

## Rejected options, and limits

Lengthening the leader's wait by the other router's factor would stall readers for up to 30 s.

## Test

`test_cut_off_router_moves_its_worker_in_time_although_earlier_delays_raised_its_timeouts` in
`tests/simulation/scheduling/test_correct_workers.py`.

## Cost

An election right after congestion can move workers needlessly. Not measured.
