-- One row, which tells whether this file is intact and current. See sqlite_mirror.py.
CREATE TABLE last_commit (commit_count INTEGER NOT NULL, digest INTEGER NOT NULL, statements BLOB NOT NULL) STRICT;
INSERT INTO last_commit VALUES (0, 0, x'');
