"""The items that outlive a segment's log, and their repair."""
