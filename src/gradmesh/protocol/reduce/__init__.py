"""One round: contribute, clip, aggregate, propose and co-sign."""
