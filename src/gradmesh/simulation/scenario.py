"""The inputs of a simulation."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field

import msgspec

from gradmesh.arrays import FloatVector
from gradmesh.protocol import Amendment, Learner, Member, Membership, Node, ProtocolSettings, Site
from gradmesh.simulation.bandwidth import BandwidthModel
from gradmesh.simulation.faults import FaultPlan
from gradmesh.worker.observer import Observer

# The simulator does not sign amendments.
decode_amendment = msgspec.msgpack.Decoder(Amendment).decode


@dataclass(frozen=True, slots=True)
class Timing:
    """Mean durations in simulated seconds. Each sample is within `jitter` of its mean.

    A round takes `round_seconds`, and `step_seconds` for each of its minibatches. A sum, an
    optimizer's step and the copy of a checkpoint each take `vector_seconds`.
    """

    round_seconds: float = 0.01
    sync_seconds: float = 0.001
    local_latency_seconds: float = 0.0005
    remote_latency_seconds: float = 0.01
    restart_seconds: float = 0.1
    jitter: float = 0.3
    step_seconds: float = 0.0
    vector_seconds: float = 0.0001


@dataclass(frozen=True, slots=True)
class ConnectionModel:
    """How the connections behave.

    Attributes:
        redial_seconds: The delay of a dial after the previous dial of that peer has failed.
        retransmits: Whether a blocked link delays its messages until it heals, as TCP does.
    """

    handshake_round_trips: int = 0
    redial_seconds: float = 0.0
    retransmits: bool = False


@dataclass(frozen=True, slots=True)
class Scenario:
    """A job, its faults and its environment. `seed` determines every random choice.

    Attributes:
        create_learner: Called with the worker index at every start.
        bandwidth: Without it, a packet of any size takes only the latency.
        create_attack_source: Needed by attacks with flipped labels or with the holdout.
        node_type: Replaced by tests that plant bugs.
        node_types: The workers that run another node than `node_type`, by index.
        create_observer: Called with the worker index at every start.
        amendments: Membership changes, each with the fraction of the run at which it is issued.
    """

    settings: ProtocolSettings
    sites: Sequence[Site]
    members: Sequence[Member]
    initial_model: FloatVector
    create_learner: Callable[[int], Learner]
    _: KW_ONLY
    connections: ConnectionModel = field(default_factory=ConnectionModel)
    bandwidth: BandwidthModel | None = None
    create_attack_source: Callable[[int | None, bool], Learner] | None = field(default=None)
    node_type: Callable[..., Node] = Node
    node_types: Mapping[int, Callable[..., Node]] = field(default_factory=dict)
    faults: FaultPlan = field(default_factory=FaultPlan)
    seed: int = 0
    timing: Timing = field(default_factory=Timing)
    create_observer: Callable[[int], Observer] = lambda _: Observer()
    amendments: Sequence[tuple[float, Amendment]] = ()
    objective_weights: dict[int, float] = field(default_factory=dict)
    has_rows: dict[int, bool] = field(default_factory=dict)

    def create_membership(self, amendment_count: int = 0) -> Membership:
        """Return the membership after some amendments."""
        membership = Membership(self.sites, self.members, decode_amendment)
        membership.objective_weights, membership.has_rows = self.objective_weights, self.has_rows
        membership.apply_amendments(
            msgspec.msgpack.encode(amendment) for _, amendment in self.amendments[:amendment_count]
        )
        return membership
