"""The deletion of single items, and the expiry of whole segments."""
