# clients-15: Vercel's SDK reported a cancelled answer as `stop`

## Found by

clients-15, independent tester of the clients (a model).

## How it showed

A key was revoked in mid-answer. `streamText` gave 41 of 200 tokens, no error, and `finishReason: "stop"`.

## Cause

That SDK ignores a response's status. Its `mapOpenAIResponseFinishReason` reads only `incomplete_details.reason`, and
maps null to `stop`.

## Fix

A cancelled or abandoned response has `incomplete_details: {"reason": "steered"}`, which the SDK maps to `other`. The
status stays `cancelled`.

## Other attempts and options

The first attempt sent the reason `cancelled`. Vercel accepted it, but two tests failed that read responses with the
Python SDK's strict validation: OpenAI's schema allows five reasons. `max_output_tokens` and `content_filter` would name
a wrong cause. An error event would break the promise that a cancelled response does not raise.

## Test

`tests/unit/api/test_openai_conversations.py`: `test_cut_response_has_incomplete_details`.

## Cost

A client that validates strictly against an older schema, without `steered`, raises for a cancelled response.
