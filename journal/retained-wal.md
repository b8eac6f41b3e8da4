# The unarchived WAL of a replaced database

**Problem.** A clone has only the WAL from its own start. Three failovers during an outage of the archive cloned each node once, which removed every copy of the
files that were waiting ([restores-5](bugs/restores-5-clones-leave-a-gap-in-the-archive.md)).

| Option | Result |
|---|---|
| Refuse the clone until the files are archived | Not built. Two failovers during an outage of the archive would stop the ledger. |
| Report the gap until the next backup | Not built. The commits stay unrecoverable until then. |
| Move the files and their marks into the clone's `pg_wal` | Not built. The server and the node choose timelines by the names there, and these files include abandoned timelines and WAL after a fork. |
| Keep them beside the database | Not built. After a restore they would enter the new archive, whose timelines reuse their numbers. |
| Link them into the clone's `pg_wal/unarchived` | Chosen. The exchange stays the only atomic step, `pg_basebackup` does not copy the directory, and it goes wherever its database goes. |

The node runs `archive_command` for these files, as it does on a full disk. They count for `the WAL archive accepts no files`. With the change, the first case restores all 5,120 credits instead of 100.

**Cost.** The files keep their disk space until they are archived. A link copies nothing. With `archive_library` alone the node cannot archive them, and reports that until an operator does.
