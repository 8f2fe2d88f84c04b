"""The state that the parts of one tampered worker share."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import TypeVar

from gradmesh.arrays import FloatVector
from gradmesh.protocol import Signer, TreeCore
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.coalition import Coalition

AttackType = TypeVar("AttackType", bound=faults.Attack)


@dataclass(slots=True)
class Attacker:
    """Several threads read `attacks` and `directions`, so each is replaced and never modified.

    Attributes:
        attacks: Those in force.
        directions: The unit vector of each directed attack, as of the latest gradient.
    """

    core: TreeCore
    signer: Signer
    coalition: Coalition
    attacks: tuple[faults.Attack, ...] = ()
    directions: dict[faults.Attack, FloatVector] = field(default_factory=dict)

    def update_attacks(self) -> None:
        position = self.core.relay.version.header.progress.position
        self.attacks = tuple(
            attack
            for attack in self.coalition.get_schedule().iterate_active(
                faults.Attack, self.core.index
            )
            if 2 * (position % (period := attack.period_rounds or 1)) < period
        )

    def iterate_attacks(self, attack_type: type[AttackType]) -> Iterator[AttackType]:
        return (attack for attack in self.attacks if isinstance(attack, attack_type))
