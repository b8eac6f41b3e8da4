# known-4: after a reload, the web page billed an unanswered question again

## Found by

known-4, independent tester of the known and suspected bugs (a model).

## How it showed

The browser's network failed between the request and `accepted`. After a reload, Send started a second stream. The first
cost about 200 credits and was never shown.

## Cause

The page returned the prompt to the composer and kept the key only in a field of the page. Only the last such key was
kept, and a changed option such as Long answers also lost it.

## Fix

Every turn that got no definite refusal is saved with its key and its exact request. Sending the same question again
repeats that request.

## Other attempts and options

The turn could stay on the page and retry by itself. But it cannot be cancelled without a receipt, so an outage would
lock the composer.

## Test

`tests/integration/test_web_page.py`: `test_unanswered_question_is_billed_once_across_a_reload`.

## Cost

The tab's storage holds each unanswered request until it is sent again. A repeat keeps its first options.
