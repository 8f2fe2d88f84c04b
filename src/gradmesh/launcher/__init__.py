"""Runs all workers of a job on one machine, optionally under faults."""
