# windows-1: an edit aborted a shared sliding-window cache

Status: fixed

**Found by** the load check of real servers, after the fixes of inference-3 and inference-14 (run by a model).

**How it showed.** A Gemma 3 server with `--kv-unified` aborted with "failed to find available cells in kv cache", once in a run of 90 s. Four plain
requests repeat it: a long prompt, two others, and an edit of the first.

**Cause.** A checkpoint holds all cells of the sliding-window cache that its slot had. With a unified cache other slots take some of them, and build
9222 treats the failed restore as fatal.

**Fix.** The worker uses one slot of such a server, or refuses an explicit `--slots`. With `--swa-full` the server has no checkpoints, and keeps all
slots. The worker now also reads `LLAMA_ARG_KV_UNIFIED`.

**Failed attempts and rejected options.** Never reusing a longer cache would not suffice, because a structured answer also steps back.

**Test.** `test_edit_does_not_abort_a_server_whose_sliding_windows_share_a_context`.

**Cost.** Such a server has no extra sequences. A hidden server with `--kv-unified` and other than four slots is still not recognized as shared until
it overflows.
