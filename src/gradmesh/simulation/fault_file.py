"""Reads a fault file."""

from collections.abc import Sequence
from pathlib import Path

from gradmesh.config_file import convert_document, read_toml
from gradmesh.errors import prefix_errors
from gradmesh.job import Job
from gradmesh.protocol import Member
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.simulation.faults import FaultPlan


def load_fault_plan(path: Path, job: Job, members: Sequence[Member]) -> FaultPlan:
    """Read a fault file, and check its workers and sites against `members`."""
    plan = convert_document(path, read_toml(path), FaultPlan)
    with prefix_errors(path):
        FaultSchedule(plan, members)
    return plan
