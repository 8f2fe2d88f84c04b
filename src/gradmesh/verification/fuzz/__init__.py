"""Weight tests with random topologies, timing and faults. A seed reproduces a run exactly."""
