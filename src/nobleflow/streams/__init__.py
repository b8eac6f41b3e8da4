"""The stream state machine, its leader and its readers."""
