"""The gossip-table operations that every message needs. In NumPy they take a sixth of a round.

`gather_rows` returns the three byte fields of a `TableUpdate`.

`merge_routine_rows` merges an update of heartbeats and returns the number of rows that changed. It
changes nothing and returns -1 if the update is malformed, or if a row has an unknown worker,
another start nonce, a worker's first heartbeat, or a newer version of the own row.
"""

from gradmesh.kernels._native import gather_rows, merge_routine_rows

__all__ = ["gather_rows", "merge_routine_rows"]
