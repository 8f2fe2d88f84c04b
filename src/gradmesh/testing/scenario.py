"""The inputs of a simulation."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from gradmesh.arrays import FloatVector
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.steps import LocalSolver
from gradmesh.protocol import Amendment, Member, Membership, ProtocolSettings, Site
from gradmesh.runtime.observer import Observer
from gradmesh.testing.faults import FaultPlan

# The simulator does not sign amendments.
decode_amendment = msgspec.msgpack.Decoder(Amendment).decode


@dataclass(frozen=True, slots=True)
class Timing:
    """Mean durations in simulated seconds. Each sample is within `jitter` of its mean.

    A round takes `round_seconds`, and `step_seconds` for each of its local steps.
    """

    round_seconds: float = 0.01
    sync_seconds: float = 0.001
    local_latency_seconds: float = 0.0005
    remote_latency_seconds: float = 0.01
    restart_seconds: float = 0.1
    jitter: float = 0.3
    step_seconds: float = 0.0


@dataclass(frozen=True, slots=True)
class Scenario:
    """A job, its faults and its environment. `seed` determines every random choice.

    Attributes:
        create_solver: Called with the worker index at every start.
        create_observer: Called with the worker index at every start.
        amendments: Membership changes, each with the fraction of the run at which it is issued.
        core_type: Replaced by tests that plant bugs.
        core_types: The workers that run another core than `core_type`, by index.
        create_flipped_solver: As `create_solver`, on flipped labels. Some attacks need it.
    """

    settings: ProtocolSettings
    sites: Sequence[Site]
    members: Sequence[Member]
    initial_model: FloatVector
    create_solver: Callable[[int], LocalSolver]
    faults: FaultPlan = field(default_factory=FaultPlan)
    seed: int = 0
    timing: Timing = field(default_factory=Timing)
    create_observer: Callable[[int], Observer] = lambda _: Observer()
    amendments: Sequence[tuple[float, Amendment]] = ()
    core_type: type[WorkerCore] = WorkerCore
    core_types: Mapping[int, type[WorkerCore]] = field(default_factory=dict)
    create_flipped_solver: Callable[[int], LocalSolver] | None = None

    def create_attack_solver(self, index: int, is_flipped: bool) -> LocalSolver:
        if not is_flipped:
            return self.create_solver(index)
        if self.create_flipped_solver is None:
            raise ValueError("an attack flips labels, but create_flipped_solver is not set")
        return self.create_flipped_solver(index)

    def create_membership(self, amendment_count: int = 0) -> Membership:
        """Return the membership after some amendments."""
        membership = Membership(self.sites, self.members, decode_amendment)
        membership.apply_amendments(
            msgspec.msgpack.encode(amendment) for _, amendment in self.amendments[:amendment_count]
        )
        return membership
