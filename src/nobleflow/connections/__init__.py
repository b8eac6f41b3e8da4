"""The sockets of clients and workers, as rows that compiled loops poll, read and write. See docs/data-plane.md."""
