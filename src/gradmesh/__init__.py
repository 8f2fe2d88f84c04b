"""Decentralized training by push-pull gradient tracking."""
