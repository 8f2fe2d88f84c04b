"""The worker process of the gossip engine."""
