"""Push-pull over the spanning trees of a term, with one class for each role."""
