"""Members, terms and the links between workers."""
