# open-5: four seeds of the simulator failed

Listed as open-5 by a review of the project's journal (a model).

## How it showed

`clients` 7800299 and 7800536, and `busy` 91300045 and 91300013, failed on commit 10de535.

## Cause

The first was attributed to known-2, the third to known-6, and the fourth resembled streams-11. The second was not
traced. The audit's seeds 22307 and 22106 were [errors of its own rules](../independent-check.md).

## Fix

None beyond those three bugs' fixes.

## Test

All four pass on commit 4817aeb. That proves little, because a change of the product gives a seed another run. The three
bugs have scripted tests.
