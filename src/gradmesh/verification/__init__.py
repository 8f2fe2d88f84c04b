"""Checks of the promises that do not rely on the protocol's own audit."""
