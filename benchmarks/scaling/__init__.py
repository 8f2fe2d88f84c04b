"""Accuracy and cost as the worker count grows."""
