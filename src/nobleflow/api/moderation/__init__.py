"""The optional service that sees each prompt before any worker does: what it is shown, and how it is asked."""
