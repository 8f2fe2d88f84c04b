"""The state that the parts of one tampered worker share."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.protocol import Signer, WorkerCore
from gradmesh.protocol.defense.clipping import MAX_CLIPPED_SCORE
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
        bias_factors: What keeps a bias beyond the clip's limit, but short of the length at which
            its influence falls. Calibration rounds have the key True.
    """

    core: WorkerCore
    signer: Signer
    coalition: Coalition
    attacks: tuple[faults.Attack, ...] = ()
    directions: dict[faults.Attack, FloatVector] = field(default_factory=dict)
    checked_links: set[tuple[int, int]] = field(default_factory=set)
    throttle: float = 1e-3
    bias_factors: dict[bool, float] = field(default_factory=lambda: {False: 1.0, True: 1.0})
    _version_number: int = 0

    def update_attacks(self) -> None:
        version, index = self.core.relay.version, self.core.index
        if version.delta and version.id.number != self._version_number:
            factors = np.frombuffer(version.delta.clip_factors, "<f4")
            factor = float(factors[index]) if index < len(factors) else 1.0
            self.throttle = min(1.0, self.throttle * (0.8 if factor < 1 else 1.1))
            if version.delta.contributions:
                self._adjust_bias(factor, is_calibration=version.delta.step is None)
        self._version_number, position = version.id.number, version.header.progress.position
        self.attacks = tuple(
            attack
            for attack in self.coalition.get_schedule().iterate_active(faults.Attack, index)
            if 2 * (position % (period := attack.period_rounds or 1)) < period
        )

    def _adjust_bias(self, clip_factor: float, *, is_calibration: bool) -> None:
        if clip_factor < 1.5 / MAX_CLIPPED_SCORE:
            self.bias_factors[is_calibration] /= 2
        elif clip_factor > 0.5:
            self.bias_factors[is_calibration] = min(1.0, 2 * self.bias_factors[is_calibration])

    def iterate_attacks(self, attack_type: type[AttackType]) -> Iterator[AttackType]:
        return (attack for attack in self.attacks if isinstance(attack, attack_type))

    def find_term(self, leaders: Collection[int]) -> int:
        """Return the next term that one of `leaders` leads, or else the next term."""
        election = self.core.control.election
        terms = range(election.term + 1, election.term + 1 + election.roster.cycle_length)
        return next((t for t in terms if election.roster.get_leader(t) in leaders), terms[0])
