"""An attacker's copy of the defence. It applies no limit, and tells where the limits are."""

from typing import Any

from gradmesh.arrays import FloatVector
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.influence.flow_limits import ACCUSATION_LIMIT
from gradmesh.gossip.influence.guard import InfluenceGuard
from gradmesh.gossip.influence.quarantine import Quarantine
from gradmesh.gossip.influence.statements import StatementPublisher
from gradmesh.kernels.shares import WHOLE_FRACTION
from gradmesh.kernels.vectors import summarize_vector


class UnlimitedGuard(InfluenceGuard):
    """Publishes terms and statements as an honest worker does, but never excludes a worker."""

    accepted_fraction = WHOLE_FRACTION
    push_factor = 1.0

    def __init__(self, context: WorkerContext) -> None:
        super().__init__(context)
        # A true accusation, or a reset for an excess, would undo a colluder's attack.
        vars(self._declarations)["_handle_excess"] = lambda *_: None
        vars(self._quarantine)["accuse_worker"] = lambda *_: None
        vars(context)["set_excluded_workers"] = lambda _: None

    @property
    def is_enabled(self) -> bool:
        """The attacker tracks the limits without the defence too, so that it attacks alike."""
        return True

    @property
    def statement_publisher(self) -> StatementPublisher:
        return self._statements.publisher

    def can_push_to(self, *_: Any) -> bool:
        return True

    def select_accepted_fraction(self, *_: Any) -> int:
        return self.accepted_fraction

    def limit_own_gradient(self, smoothing: float) -> float:
        return self.push_factor

    def limit_pull(self, *_: Any) -> float:
        return 1.0

    def accuse_falsely(self, worker: int) -> None:
        Quarantine.accuse_worker(self._quarantine, worker, "false_statement")

    def compute_tolerated_outflow(self, direction: FloatVector) -> float:
        """Return the multiple of `direction` that is at the limit for an accusation."""
        index, scale = self._context.index, self._flows.scale
        if scale is None:
            return 0.0
        projection = summarize_vector(direction).projection
        score = scale.compute_lenient_score(projection, index)
        return (
            ACCUSATION_LIMIT
            * self.allowances.get_limit(index, scale, projection)
            / max(score, 1e-6)
        )

    def compute_tolerated_distance(self) -> float:
        """Return the distance of the farthest model that one pull mixes with its full weight."""
        return self.pulls.step_radius
