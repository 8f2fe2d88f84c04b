"""The worker state machine. It imports no socket, file, clock or global random source."""
