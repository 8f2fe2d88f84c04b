"""Pure functions that bound the influence of a worker or an aggregator."""
