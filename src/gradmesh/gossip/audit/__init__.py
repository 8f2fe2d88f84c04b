"""The audits of the gossip engine."""
