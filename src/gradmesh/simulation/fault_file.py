"""Reads a fault file."""

from collections.abc import Sequence
from pathlib import Path

from gradmesh.config_file import convert_document, read_toml
from gradmesh.errors import InputError, prefix_errors
from gradmesh.job import Job
from gradmesh.protocol import Member
from gradmesh.simulation.fault_schedule import FaultSchedule
from gradmesh.simulation.faults import Attack, FaultPlan


def load_fault_plan(path: Path, job: Job, members: Sequence[Member]) -> FaultPlan:
    """Read a fault file, and check its workers and sites against `members`."""
    document = read_toml(path)
    plan = convert_document(path, document, FaultPlan)
    with prefix_errors(path):
        FaultSchedule(plan, members)
    for index, fault in enumerate(plan.faults):
        if isinstance(fault, Attack) and fault.has_holdout and job.data.holdout is None:
            raise InputError(f"{path}: faults[{index}].has_holdout needs data.holdout in the job")
    return plan
