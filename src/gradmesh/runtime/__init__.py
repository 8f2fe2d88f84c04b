"""Provisioning, the worker process and the local launcher."""
