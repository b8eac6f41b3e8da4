# options-1: the worker cannot see the model options of a hidden llama-server

## Found by

A review of llama-server's options (a model).

## How it showed

A server with `--rope-freq-base 100` has the reference's fingerprint if the worker cannot see its process and has seen it
restart. The same holds for control vectors, YaRN, `--override-kv` and the cache types. For another user's process, it holds
only if the option comes from an environment variable.

## Cause

The server's API reports none of these options, so the worker reads them from the process.

## Fix

A server that cannot be inspected must reproduce the reference's log probabilities and stop tokens: see [the probe](../llama-probe.md).
That also refuses a file that `rsync --inplace --times` overwrote before the worker's first start, which 0.5.0 took for `chmod`.

## Test

`tests/integration/llama/test_probe.py`.

## Cost

Such a server evaluates 1,024 tokens at each start, and its model's entry must be exported again.
