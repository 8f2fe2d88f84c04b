"""Time, bytes and memory on one machine."""
