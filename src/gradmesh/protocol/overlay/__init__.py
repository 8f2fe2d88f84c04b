"""Links, the spanning tree, and the transfer of entries and checkpoints."""
