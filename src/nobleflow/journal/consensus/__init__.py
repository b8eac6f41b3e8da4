"""The replication of an open segment: terms, elections, members and recovery."""
