"""Fault campaigns, each of which checks the promises against a record of the run."""
