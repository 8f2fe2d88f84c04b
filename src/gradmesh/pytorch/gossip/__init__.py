"""PyTorch on the gossip engine: local steps with the tracking correction."""
