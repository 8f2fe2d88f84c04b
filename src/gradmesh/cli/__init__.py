"""The `gradmesh` command."""
