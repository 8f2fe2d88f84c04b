"""Reads the TCP sockets of given processes from the kernel."""

from contextlib import suppress
from pathlib import Path

_LISTEN_STATE = "0A"


def read_links(pids_by_index):
    """Return the workers that listen, and the pairs (dialer, listener) that are connected."""
    sockets = []
    for index, pid in pids_by_index.items():
        targets = set()
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                targets.add(str(link.readlink()))
        for table in Path(f"/proc/{pid}/net").glob("tcp*"):
            for fields in map(str.split, table.read_text().splitlines()[1:]):
                if f"socket:[{fields[9]}]" in targets:
                    sockets.append((index, fields[1], fields[2], fields[3]))
    listeners = {local: index for index, local, _, state in sockets if state == _LISTEN_STATE}
    dialed = [
        (index, remote) for index, local, remote, _ in sockets if listeners.get(local) != index
    ]
    return set(listeners.values()), {(index, listeners.get(remote)) for index, remote in dialed}
