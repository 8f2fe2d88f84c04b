"""Reads what the gossip engine of releases 0.1.0 to 0.3.0 stored. See journal/migration.md."""
