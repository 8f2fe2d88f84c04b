"""Tampered workers, for fault injection. docs/faults.md describes each attack."""

from gradmesh.simulation.attacks.coalition import Coalition, FlippedLabels, SourceFactory
from gradmesh.simulation.attacks.core import AttackerCore

__all__ = ["AttackerCore", "Coalition", "FlippedLabels", "SourceFactory"]
