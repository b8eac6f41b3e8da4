"""The segments that hold this process's streams, and their members."""
