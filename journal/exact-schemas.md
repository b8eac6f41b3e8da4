# Answers that fit their schema

## Problem

[The verifier](structured-output.md) shows that an answer matches its grammar, and we trusted llguidance for the step from the schema to the grammar. An independent test found three ways in which
it allows invalid values: [escaped keys](bugs/apps-12-escaped-key-overrides-property.md), [negated classes](bugs/apps-1-pattern-allows-excluded-characters.md) and [dates](bugs/apps-2-date-formats-allow-invalid-dates.md).
Our own test had compared plain random answers with `jsonschema`, and no plain answer has an escaped key.

## Options

| Option | Result |
|---|---|
| A fork of llguidance | Rejected. All workers of a stream must compute the same masks, and volunteers upgrade late. |
| Further checks in the verifier | Rejected. A correct worker follows its mask, and would be quarantined for it. |
| `jsonschema` on each complete value, in the grammar process | Rejected, see below. |
| Rewriting the schema into one that llguidance enforces correctly | Chosen. The grammar stays plain llguidance 1.11, so workers and verifiers of 0.6.0 follow it. |

A second validation took 1.4 ms for an answer of 633 tokens, beside 1.2 ms for the matcher, and 94 to 123 ms for 45,000 tokens, in one step that the shared verifier limits to 100 ms. It comes too late to repair
anything, because the tokens are delivered. It would also fail right answers: it refuses 0.3 for a `multipleOf` of 0.1, and cannot compile `\p{L}`. And Python's regular expressions backtrack.
One valid answer in our first test run held it for over 300 s.

The rewriting may only remove values. It removes those on which JavaScript, Python and Rust disagree, because the caller's validator may be any of them.

## What the property test found

`tests/unit/grammar/test_random_schemas.py` draws schemas, and answers that prefer escapes, long decimals and unusual characters. Seven of its eight seeds fail on 0.6.0. A run of 1,000 seeds (50,000 schemas), after the first fixes, and shorter ones gave:

| Find | Remedy |
|---|---|
| llguidance reads the bound `0.9999999999999999` as 1. Our own fix for exclusive bounds produced that number. | A bound that its parser may round moves inward. Such a `const` gets 400. |
| Without `\u`, a key pattern with a literal control character matched every key. Our fix for escaped keys exposed that. | Those characters are removed from the pattern, which is then correctly empty. |
| The bug of negated classes let a declared key take the schema of `patternProperties`. | Widened patterns avoid it too. |
| Two `multipleOf` of 65,537 overflow 32 bits. So does one of 10⁹, as a direct test then showed. | 400 |
| Python's `$` matches before a final newline, and its `\w` matches a declared key `é`. | None at first, because JSON Schema prescribes ECMA-262. [Both are now handled](bugs/rewrites-6-keys-evade-patterns.md). |

Reading llguidance's source showed one more: `additionalItems` disables `prefixItems`. One drawn schema made llguidance allocate 17 GB, so limit the memory of a long run, as the compiler process does.
On the final code, 1,200 new seeds (60,000 schemas) gave no invalid answer. Two of them were stopped because the validator backtracked.

We also checked the other direction once. Of 2,096 plain ASCII answers that the original schemas allowed, the rewritten ones allowed all.

## Patterns that workers cannot follow

These are masks over Granite 4's vocabulary, for up to 600 tokens of words.

| Pattern | Worker of 0.6.0 | With ten times the fuel | Now |
|---|---|---|---|
| `^(\w+\s?){1,300}$` | Fails at token 49 | Not tried | Rewritten; 0.8 ms a token |
| `^(\S+\s*){1,200}$` | Fails at token 13 | Not tried | Rewritten; 0.8 ms a token |
| `^(\s?\w+){1,150}$` | Works | Works | Accepted |
| `^(\s?\w+){1,200}$`, `^(\s*\S+){1,80}$` | Works | Works | 400 |
| `^(\s?\w+){1,300}$`, `^(\w{1,20}\s?){1,50}$` | Fails at tokens 49 and 0 | Works | 400 |
| `^(\s?\w+){1,5000}$` | Fails at token 49 | Fails at token 510 | 400 |
| `^.*[aeiou].{30}$` | Fails at token 3 | Fails at token 44 | 400 |
| `^((a{1,100}){1,100}){1,100}$` | Fails at token 27 | Fails at token 55 | Accepted, and refunded when it fails |

More fuel alone only moves the failure, and does not help earlier workers. So the compiler computes 48 masks over about 1,700 synthetic tokens. With a worker's own limits, that trial missed six of the 11 failing
patterns among 52. With half the fuel it missed four, and with a limit of 20,000 lexer states only the last row, for which the vocabulary has no token.

The intersection of dialects has a price here: `^(\W*\w+){20,100}\W*$` worked, and gets 400 with Unicode's `\W`.

## Costs

In ms on one core, as the best of seven:

| Schema | Compiling, 0.6.0 | Now | A matcher, 0.6.0 | Now |
|---|---|---|---|---|
| A closed object | 0.76 | 0.79 | 0.23 | 0.22 |
| An open object | 1.12 | 1.24 | 0.48 | 0.53 |
| 51 open objects | 8.3 | 18.6 | 3.0 | 7.5 |
| A `date-time` | 1.69 | 2.07 | 0.69 | 0.87 |
| A number between 0 and 1, exclusive | 0.79 | 1.35 | 0.42 | 0.81 |
| `^\W+$` | 0.73 | 3.95 | 0.21 | 1.57 |

Verifying 633 tokens of open objects took 1.21, 1.19 and 1.97 ms before, and 1.17, 1.23 and 1.14 ms after, in alternate runs. On a worker, a token inside `^.{1,2000}$` takes 1.5 ms instead of 0.4,
probably because a `.` without U+2028 no longer covers the slice of the vocabulary that llguidance skips.
