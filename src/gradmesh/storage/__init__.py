"""The durable commit log."""
