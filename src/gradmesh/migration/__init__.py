"""Reads what releases 0.1.0 to 0.5.0 stored. See journal/start-checkpoints.md."""
