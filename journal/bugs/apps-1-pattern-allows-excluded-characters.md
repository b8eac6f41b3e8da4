# apps-1: a pattern that excluded a quote or a backslash allowed it

**Status.** Fixed.

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** A file name under `^[^\\/:*?"<>|]+$` ended as `stop` with `..\..\Windows\win.ini`.

**Cause.** When llguidance spells a class in JSON, it has a shortcut for one with all control characters, or all but U+000A. That shortcut includes `\"` and `\\`.

**Fix.** `grammar/patterns.py` removes U+0000 from every class and literal, so the shortcut never applies wrongly.

**Failed attempts and rejected options.** Splitting the class into an alternation cannot work, because llguidance merges the alternatives first. We also thought that the error was harmless for `patternProperties` of an open object. The property test showed that a declared key `q"` then got the pattern's schema instead of its own.

**Test.** `tests/unit/grammar/test_rewriting.py`.

**Cost.** A class cannot match U+0000. The matcher of an e-mail pattern takes 0.47 ms instead of 0.29.
