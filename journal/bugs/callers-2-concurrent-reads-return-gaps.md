# callers-2: a second read of a JavaScript stream returned text with gaps

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** An application bounded `readText()` with `Promise.race`, and called it again. The second call returned 203 of 568
characters, without an error.

**Cause.** Each read had its own generator, and all shared one connection and one offset.

**Fix.** A read throws while another is in progress. An iterator that is only suspended may have been abandoned, so a new read ends it,
reconnects at the next token, and makes it throw. A plain lock would have broken programs that take the first tokens by hand and then call
`readText()`.

**Test.** `test_read_returns_contiguous_text_or_throws`.

**Cost.** One more generator for each batch of tokens, which was not measured.
