"""One worker as a process, with real sockets, files and time."""
