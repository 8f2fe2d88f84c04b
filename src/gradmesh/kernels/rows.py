"""The gossip-table operations that every message needs. journal/round-cost.md has their gains.

`gather_rows` returns the three byte fields of a `TableUpdate`.

`merge_routine_rows` merges an update and returns the number of rows that changed. It changes
nothing and returns -1 if the update is malformed, or if a row has an unknown worker, another start
nonce, a worker's first version, or a newer version of the own row.

`find_missing_rows` compares two strings with one version byte for each row, where 0 is an empty
row. It returns the 64-bit indexes at which the second is empty, or not 0 to `max_lead` ahead.

`summarize_live_rows` reads the heartbeats at `indexes` that are newer than `min_time` and not
excluded, and the own one. A row is active from `Phase.TRAINING` on. The results are below, and a
rank that is out of range gives 0.

1. The 64-bit indexes of those rows.
2. The number of active rows.
3. Their lower median position.
4. Their highest position after `liar_count` others.
5. The highest `model_round` after `liar_count` others, or after a tenth of the nonzero ones.
"""

from gradmesh.kernels._native import (
    find_missing_rows,
    gather_rows,
    merge_routine_rows,
    summarize_live_rows,
)

__all__ = ["find_missing_rows", "gather_rows", "merge_routine_rows", "summarize_live_rows"]
