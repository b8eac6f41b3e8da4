# inference-13: an exported source omitted environment options

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With `LLAMA_ARG_CHAT_TEMPLATE_FILE`, `fingerprint --download-url` succeeded, and every volunteer exited after the download.

**Cause.** Prompt options were read only from the arguments.

**Fix.** The command refuses the variables of all prompt options, and names them, as it did for RoPE options.

**Test.** `test_export_refuses_a_prompt_option_from_the_environment`.

**Cost.** The operator must pass those options as arguments.
