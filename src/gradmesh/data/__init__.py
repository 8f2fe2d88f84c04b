"""Shard reading, feature encoding and synthetic data."""
