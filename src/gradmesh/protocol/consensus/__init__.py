"""Members, terms, the replicated log, and the votes that a new entry needs."""
