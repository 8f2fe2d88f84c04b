"""Time to a target loss, for gradmesh and its peers. README.md describes the method."""
