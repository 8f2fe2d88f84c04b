"""`gradmesh report`."""
