"""Framing, certificates and mutual TLS connections."""
