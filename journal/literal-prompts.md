# Literal prompts

## Problem

llama-server changes a request in two ways. Its tokenizer finds control tokens in users' text, which forges roles. And its template engine rounds numbers to six digits in some builds,
so users got wrong values, and an auditor convicted a worker of another build. Both fixes change prompts, while workers and auditors of 0.6.0 keep running.

## Design

Before the template, the first character of each control token's text becomes an integer with a random prefix, and so does each number that is not a short integer. Afterwards the numbers get their original text back.
If a character was replaced, the worker splits the prompt at the template's control tokens, and has the texts between them tokenized without special tokens, in one call. Any other prompt takes the earlier path.

| Option | Why not |
|---|---|
| Tokenize each message apart from the template | A template trims, splits and JSON-encodes its input, so nobody knows where a message ends up. |
| Insert a zero-width character | It changes the user's text. |
| Cut the prompt inside each control token's text | A SentencePiece tokenizer adds a space to each part. |
| Replace every `<` | Templates search messages for `</think>` and `<tool_response>`. |
| Render the template in Python | A second engine would differ from the reference server's. |

A token's beginning at the end of a text is replaced too, because a template may join two messages. In such a prompt, a token that strips its neighbouring whitespace, as Phi-3's do, no longer strips it.

Our first version had no bound: 200,000 control tokens in a message of 1 MB became 4 MB for the template. Each placeholder stands for at least one token, so the context now bounds their number.

## What builds render differently

Granite 4.0 350M's template, with twelve conversations. These differed:

| Case | 9222 | 8646 | 8224 and 7423 |
|---|---|---|---|
| 48.8583701 and 1.0 in a call | 48.8584 and 1 | As 9222 | Unchanged |
| Arguments without spaces | Spaces added | As 9222 | Unchanged |
| Arguments that are a JSON string | Its content | As 9222 | With quotes |
| A property with bounds and no type | Rounded | As 9222 | An error |
| An empty last assistant message | No header | Header | Header |

Placeholders and one spacing remove the first two. We had hoped that they would remove all, but the others would each need a special case. So the entry has hashes of such prompts, and a server that differs is refused.

## Audits

| Option | Result |
|---|---|
| `accepted` carries a hash of the prompt, and a mismatch is no failure | Rejected. A liar would send a wrong hash with every answer, and workers of 0.6.0 send none. |
| Only new workers get requests whose prompts differ | Rejected. A fleet of 0.6.0 could not answer them. |
| The auditor scores both prompts, and takes each token's smaller margin | Chosen. Either needs the real model, and it covers a handoff between the releases. |

It costs a second prefill only if the two prompts differ. A refusal fails its audit only if both prompts are valid. The margins after the end of a context used to count as 0 for each prompt,
so a literal prompt that nearly filled the context would have excused the rest of the answer. They now do so only after the last prompt's end.

An auditor of 0.6.0 knows only its own prompt, and volunteers upgrade when they like. So on an audited model a worker builds the literal prompt only if the request allows it, which routers do from cluster version 3 on.

## Cost

Milliseconds to render and tokenize on a shared machine, as the minimum, median and maximum of alternating runs (50 for the first row, otherwise 3).

| Message | Release 0.6.0's prompt | Literal |
|---|---|---|
| One question | 6.9, 10.2, 19.8 | 7.0, 10.3, 22.4 |
| 400 KB with HTML tags | 161, 166, 185 | 168, 188, 194 |
| 10,000 control tokens | 925, 926, 993 | 88, 98, 99 |

Reading the text of Granite's 88 control tokens adds 0.12 s to a worker's start.

## A mistake

`allows_literal_prompt` is the request's sixteenth field. From there on msgspec writes a longer map header, even if it omits the field. That changed every request's hash, so a repeat at a router of another release would have got 409.
`test_digests_never_change` showed it before any release. `encode_request` now writes the short header.
