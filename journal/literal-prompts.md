# Literal prompts

## Problem

llama-server changes a request in two ways. Its tokenizer finds control tokens in users' text, which forges roles. And its template engine rounds numbers to six digits in some builds,
so users got wrong values, and an auditor convicted a worker of another build. Both fixes change prompts, while workers and auditors of 0.6.0 keep running.

## Design

Before the template, each symbol with which a control token begins becomes an integer with a random prefix, and so does each number that is not a short integer. Afterwards the numbers get their original text back.
If the restored text has a control token that the template did not write, the worker splits the prompt at the template's control tokens, and has the texts between them tokenized without special tokens, in one call. Any other prompt takes the earlier path.

| Option | Why not |
|---|---|
| Tokenize each message apart from the template | A template trims, splits and JSON-encodes its input, so nobody knows where a message ends up. |
| Insert a zero-width character | It changes the user's text. |
| Cut the prompt inside each control token's text | A SentencePiece tokenizer adds a space to each part. |
| Replace every `<` without exception | Templates search messages for `</think>` and `<tool_response>`. |
| Render the template in Python | A second engine would differ from the reference server's. |

In a prompt that is split, a token that strips its neighbouring whitespace, as Phi-3's do, no longer strips it.

Our first version had no bound: 200,000 control tokens in a message of 1 MB became 4 MB for the template. Their number is now limited to twice the context.

## Templates that edit a message

At first we escaped only whole control tokens, then also their beginnings at the end of a text, and then before each text that the template's source removes. `lower`, `join`, a slice or `'<' ~ key ~ '>'` [still forged one](bugs/rewrites-7-template-completes-control-token.md).

| Option | Result |
|---|---|
| Refuse a template that has an unknown filter or a slice | Not built. Ordinary templates slice `messages` and capitalize roles, so it needs a parser that follows the request's values. |
| Probe the template with sample texts at the start | Not built. It misses an edit that depends on the text. |
| Render twice, once without punctuation, and compare the control tokens | Not built. It doubles every call, and templates branch on texts such as `<tool_response>`. |
| Escape the first two symbols of every control token everywhere, except in the template's string literals | Chosen. It does not depend on what the edit is. |

That escapes most prompts with code or HTML, and splitting them would change how Phi-3's tokens strip whitespace. So the worker splits only a prompt whose request really spells a control token.
A template that measures or cuts a message sees 19 digits for each such symbol.

Milliseconds to render and tokenize with Granite 4.0 350M, as the best of seven in each of three alternating runs on a busy machine. The ids were equal.

| Message | Whole tokens | Symbols |
|---|---|---|
| One question | 8.1, 8.3, 11.5 | 6.9, 9.0, 11.4 |
| 400 KB with 14,600 HTML tags | 400, 381, 585 | 540, 468, 439 |
| 10,000 control tokens | 205, 209, 230 | 233, 260, 265 |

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
