# Old journal formats

## Problem

The data of every release since 0.1.0 must open whole. Its conversion was spread over the catalog's decoder, the token log, the archived stream and two modules
of its own. A review expected to delete 250 lines, by reading only the previous release's data. We kept the promise instead.

## Decision

Each layer has one module that converts what it has read: `journal/old_formats.py` the catalog at startup, and `streams/old_formats.py` requests and tokens.
They are two because the journal must not know about streams. One function now serves the three readers of format 1's tokens: records, snapshots and archives.

## Options

| Option | Why not |
|---|---|
| Rewrite the files once at startup | During a rolling upgrade, a router of 0.5.0 sends old entries and archives to the upgraded ones, so these would still have to read them. |
| Render format 1's tokens with the vocabulary, and drop their texts | A worker chose those texts, and no vocabulary reproduces them. A reader would get another answer than before the upgrade. |
| Convert format 2's horizons into tombstones | A horizon is a time, and names no segment. Taking it for a tombstone [deleted live segments](tombstones.md). |
| Drop the horizons | [The ledger's confirmation](ledger-confirmation.md) already keeps an expired stream from running again. But a router that was absent since 0.2.0 would spread its expired answers again for up to `retention_seconds`. |

None of these was built.

## What remains outside the two modules

The declarations of the old fields and of `TextTokens` stay with their stored types, because positions and tags may never change. The writer and the
subscriptions skip `stored_texts`, and the journal's dispatcher asks the horizons. All of it can go with the first release that refuses the data of 0.2.0.
