"""The state that the parts of one tampered worker share."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

from gradmesh.arrays import FloatVector
from gradmesh.protocol import Node, Signer
from gradmesh.protocol.reduce.context import RoundContext
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.coalition import Coalition
from gradmesh.simulation.attacks.shapes import FoldMap, create_fold_map

AttackType = TypeVar("AttackType", bound=faults.Attack)


@dataclass(slots=True)
class Attacker:
    """Several threads read its vectors and collections, so each is replaced and never modified.

    Attributes:
        model: That of the latest gradient.
        attacks: Those in force.
        directions: The unit vector of each directed attack, as of the latest gradient.
        throttle: Falls after each entry that clips the attacker, and else rises toward 1.
    """

    node: Node
    signer: Signer
    coalition: Coalition
    model: FloatVector
    attacks: tuple[faults.Attack, ...] = ()
    directions: dict[faults.Attack, FloatVector] = field(default_factory=dict)
    throttle: float = 1e-3
    _entry_index: int = 0
    _fold_map: FoldMap | None = None

    @property
    def context(self) -> RoundContext:
        return self.node.roles.inbox.context

    @property
    def fold_map(self) -> FoldMap:
        self._fold_map = self._fold_map or create_fold_map(self.context, self.node.index)
        return self._fold_map

    def update_attacks(self) -> None:
        state, index = self.node.state, self.node.index
        if state.header and state.header.round_sum and state.entry.index != self._entry_index:
            is_clipped = index in state.header.round_sum.clip_factors
            self.throttle = min(1.0, self.throttle * (0.8 if is_clipped else 1.1))
        self._entry_index = state.entry.index
        self.attacks = tuple(
            attack
            for attack in self.coalition.get_schedule().iterate_active(faults.Attack, index)
            if 2 * (state.plan.position % (period := attack.period_rounds or 1)) < period
        )

    def iterate_attacks(self, attack_type: type[AttackType]) -> Iterator[AttackType]:
        return (attack for attack in self.attacks if isinstance(attack, attack_type))

    def find_term(self, leaders: Collection[int]) -> int:
        """Return the next term that one of `leaders` leads, or else the next term."""
        election = self.node.election
        terms = range(election.term + 1, election.term + 1 + election.roster.cycle_length)
        return next((t for t in terms if election.roster.get_leader(t) in leaders), terms[0])
