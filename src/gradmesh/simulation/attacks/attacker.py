"""The state that the parts of one tampered worker share."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.protocol import Signer, WorkerCore
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.coalition import Coalition

AttackType = TypeVar("AttackType", bound=faults.Attack)


@dataclass(slots=True)
class Attacker:
    """Several threads read `attacks` and `directions`, so each is replaced and never modified.

    Attributes:
        attacks: Those in force.
        directions: The unit vector of each directed attack, as of the latest gradient.
        checked_links: The term and the parent of each spot check that it has passed.
        throttle: Falls after each version that clips the attacker, and else rises toward 1.
    """

    core: WorkerCore
    signer: Signer
    coalition: Coalition
    attacks: tuple[faults.Attack, ...] = ()
    directions: dict[faults.Attack, FloatVector] = field(default_factory=dict)
    checked_links: set[tuple[int, int]] = field(default_factory=set)
    throttle: float = 1e-3
    _version_number: int = 0

    def update_attacks(self) -> None:
        version, index = self.core.relay.version, self.core.index
        if version.delta and version.id.number != self._version_number:
            factors = np.frombuffer(version.delta.clip_factors, "<f4")
            is_clipped = index < len(factors) and factors[index] < 1
            self.throttle = min(1.0, self.throttle * (0.8 if is_clipped else 1.1))
        self._version_number, position = version.id.number, version.header.progress.position
        self.attacks = tuple(
            attack
            for attack in self.coalition.get_schedule().iterate_active(faults.Attack, index)
            if 2 * (position % (period := attack.period_rounds or 1)) < period
        )

    def iterate_attacks(self, attack_type: type[AttackType]) -> Iterator[AttackType]:
        return (attack for attack in self.attacks if isinstance(attack, attack_type))

    def find_term(self, leaders: Collection[int]) -> int:
        """Return the next term that one of `leaders` leads, or else the next term."""
        election = self.core.control.election
        terms = range(election.term + 1, election.term + 1 + election.roster.cycle_length)
        return next((t for t in terms if election.roster.get_leader(t) in leaders), terms[0])
