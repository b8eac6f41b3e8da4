# edge-7: a prompt that was slow to tokenize occupied and quarantined every worker

Found as edge-7 by the independent tester of edge cases and real back ends (a model).

## How it showed

Three requests of 2 MB of special tokens ended as `no_replacement`, with about ten quarantines. All six servers still
tokenized 20 s later.

## Cause

The worker tokenized any prompt in one call, which cannot be cancelled and takes quadratic time. The routers took the
delay for a dead worker, and tried ever more.

## Fix

A long prompt is first counted in pieces, until they fill the context or the job is stopped. A worker that needs time
sends `preparing`, and its leader then tries no other. After a timeout that grows with the request, the worker reports
harm, as in [edge-1](edge-1-prompt-crashes-every-server.md).

## Rejected options, and limits

Joining the pieces' tokens would differ from the whole prompt's for some tokenizers, so they serve only as a bound.

## Test

`tests/simulation/scheduling/test_harmful_prompts.py`, and `test_prompt_beyond_the_context_is_not_tokenized_whole` in
`tests/unit/worker/test_llama.py`.

## Cost

A new frame, sent only to routers that announce it. A prompt of over 8,192 characters that may not fit is tokenized
twice, and its overflow is reported with a lower bound. A worker that only claims to prepare holds a stream for 3 s,
plus 1 s per 17 kB of the request up to 350 kB, and 1 s per 100 kB beyond. Speed was not measured.
