# cluster-12: a long partition split the cluster for good

Found by the independent tester of networks (a model).

## How it showed
After the seed's removal, each side answered 503 for the other's receipts.

## Cause
Forgotten members were never probed again.

## Fix
Each process keeps one address of up to 256 routers that it forgot without their retirement. The cluster probes each about every 5 s.
The addresses are stored in `forgotten-routers.json`. A first fix kept them only in memory, which failed if both sides restarted.

## Tests
`test_sides_that_have_forgotten_each_other_merge_without_seeds`.

## Cost
Not measured.
