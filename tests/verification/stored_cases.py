"""Fuzzer cases that have failed, stored so that a change to the generator does not alter them.

To add one: python -m tests.verification.stored_cases SEED [--recovery]
"""

from pathlib import Path

import msgspec
import typer

from gradmesh.protocol import Amendment, Member, ProtocolSettings, Site
from gradmesh.simulation.bandwidth import BandwidthModel
from gradmesh.simulation.faults import FaultPlan
from gradmesh.simulation.scenario import ConnectionModel, Timing
from gradmesh.simulation.weight_test import create_weight_test
from gradmesh.training.config import TrainingConfig
from gradmesh.verification.fuzz.cases import FuzzCase, create_case
from gradmesh.verification.fuzz.checks import check_trial
from gradmesh.verification.fuzz.injection import TriggeredFault
from gradmesh.verification.fuzz.recovery_cases import create_recovery_case
from gradmesh.verification.fuzz.trial import Trial

CASE_DIRECTORY = Path(__file__).with_name("cases")


class StoredCase(msgspec.Struct):
    """The arguments of `create_weight_test`, and the faults that a trial adds."""

    settings: ProtocolSettings
    topology: tuple[list[Site], list[Member]]
    empty_workers: frozenset[int]
    added_worker_count: int
    best_position: int
    faults: FaultPlan
    seed: int
    timing: Timing
    connections: ConnectionModel
    amendments: list[tuple[float, Amendment]]
    triggered_faults: tuple[TriggeredFault, ...]
    training: TrainingConfig | None = None
    bandwidth: BandwidthModel | None = None
    has_small_limits: bool = False


def list_case_names():
    return sorted(path.stem for path in CASE_DIRECTORY.glob("*.json"))


def read_stored_case(name):
    stored = msgspec.json.decode((CASE_DIRECTORY / f"{name}.json").read_bytes(), type=StoredCase)
    arguments = msgspec.structs.asdict(stored)
    faults, has_small_limits = arguments.pop("triggered_faults"), arguments.pop("has_small_limits")
    scenario = create_weight_test(**arguments)
    return FuzzCase(scenario, faults, stored.empty_workers, stored.training, has_small_limits)


def check_stored_case(name):
    return check_trial(Trial(read_stored_case(name)))


def store_case(seed: int, recovery: bool = False):
    case = (create_recovery_case if recovery else create_case)(seed)
    scenario = case.scenario
    stored = StoredCase(
        scenario.settings,
        (scenario.sites, scenario.members),
        case.empty_workers,
        sum(amendment.action == "add" for _, amendment in scenario.amendments),
        scenario.create_learner(0).best_position,
        scenario.faults,
        scenario.seed,
        scenario.timing,
        scenario.connections,
        scenario.amendments,
        case.triggered_faults,
        case.training,
        scenario.bandwidth,
        case.has_small_limits,
    )
    name = f"recovery-{seed}" if recovery else seed
    (CASE_DIRECTORY / f"{name}.json").write_bytes(msgspec.json.encode(stored) + b"\n")


if __name__ == "__main__":
    typer.run(store_case)
