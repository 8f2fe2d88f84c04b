"""Limits the displacement that one peer's models can cause.

A limit that grows with the displacement of the victims lets an attack amplify itself. The unit here
is therefore the size of this worker's own local steps, which is what separates honest models. The
distance from the other workers' models counts only where it exceeds what an attack within the limit
can cause. It lets a distant worker or site catch up, mainly over the links that leave the site.
Attackers can be a large part of one site, but only a small part of all others.

Limiting a pull slows the mixing, and never changes the objective.
"""

import math
from collections import Counter, deque

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.influence.model_distance import MedianDistance
from gradmesh.gossip.influence.scale import Projection
from gradmesh.kernels.vectors import PROJECTION_SIZE, summarize_vector

# One pull displaces the model by at most `influence.limit` times this many rounds of local steps.
_STEP_LIMIT = 1 / 3
_STEP_SAMPLE_INTERVAL_ROUNDS = 4
_STEP_SMOOTHING = 0.5
# The neighbors' steps are at most this much less damped than the route plan damps the own.
_DAMPING_MARGIN = 4
_RECENT_SAMPLE_COUNT = 20
# The few links that leave a site must outweigh the attackers inside it, or the sites separate.
_REMOTE_RADIUS_FACTOR = 2
# The median distance raises the limit by its excess over this many step radii.
_IGNORED_STEP_RADII = 2
# Attackers serve up to six times as many of a site's pulls as its remote links do. With a gain
# above the inverse of that, the excess would feed the displacement that caused it.
_LOCAL_EXCESS_GAIN = 1 / 8
# Outside the core, the radius is at least this multiple of the average accepted difference.
_FOLLOWER_GAIN = 3
_FOLLOWER_RADIUS_DECAY = 0.99
_DIFFERENCE_SMOOTHING = 0.875
# These two are multiples of `_expected_distance`.
_IMPLAUSIBLE_DISTANCE = 8
_CONSENSUS_REFUSAL_DISTANCE = 4
# A lag or a partition moves an honest model by less than this multiple of a model's norm.
_IMPLAUSIBLE_RELATIVE_DISTANCE = 4
# A multiple of the last step radius plus the median distance.
_CONSENSUS_BUDGET = 4
# A displacement that all peers cause alike is free up to this many budgets.
_MAX_COMMON_BUDGETS = 3
_LOGGED_REFUSAL_COUNT = 12


class PullLimiter:
    """Decides which fraction of the difference to a pulled model is mixed.

    Attributes:
        step_radius: The distance up to which every model has its full mixing weight.
    """

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._median = MedianDistance(context)
        self._round_count = 0
        self._step_start: Projection | None = None
        self.step_radius = self._snapshot_step_radius = self._follower_radius = 0.0
        self._recent_radii = deque([0.0], maxlen=_RECENT_SAMPLE_COUNT)
        self._first_distances: dict[int, float] = {}
        self._mean_difference: Projection = np.zeros(PROJECTION_SIZE)
        # The peers whose latest model was not mixed.
        self._refused_peers: set[int] = set()
        # The number of consecutive implausible models from each peer.
        self._implausible_counts: Counter[int] = Counter()
        self._consensus_totals: dict[int, float] = {}

    def start_steps(self, model: FloatVector) -> None:
        is_sampled = self._round_count % _STEP_SAMPLE_INTERVAL_ROUNDS == 0
        self._step_start = summarize_vector(model).projection if is_sampled else None
        self._round_count += 1
        self._consensus_totals, self._first_distances = {}, {}

    def finish_steps(self, model: FloatVector, direction_scale: float) -> None:
        """Measure the steps without the damping that the peers' steps may not have."""
        if self._step_start is None:
            return
        settings = self._context.settings
        step = summarize_vector(model).projection - self._step_start
        displacement = _STEP_LIMIT * settings.influence.limit * math.sqrt(step.dot(step))
        planned_damping = self._context.neighborhood.router.relayed_count / _DAMPING_MARGIN
        scale = direction_scale * max(1.0, planned_damping)
        radius = displacement / scale / settings.tracking.mixing_weight
        self.step_radius = radius + _STEP_SMOOTHING * max(0.0, self.step_radius - radius)
        self._recent_radii.append(self.step_radius)

    def read_terms(self, now: float) -> None:
        if self._median.measure_distance(now):
            self._snapshot_step_radius = self.step_radius

    def limit_pull(self, peer: int, model: FloatVector) -> float:
        """Return the factor for the mixing weight of `peer`'s model."""
        context = self._context
        _, squared_norm, projection = summarize_vector(model, context.state.model)
        # A chosen difference can have a longer projection, which would inflate the median.
        distance = math.sqrt(max(squared_norm, projection.dot(projection)))
        if not self._check_plausibility(peer, distance):
            fraction = 0.0
        elif context.state.progress.position < context.end_position:
            fraction = self._limit_training_pull(peer, distance)
            if not context.neighborhood.router.is_in_core:
                self._update_follower_radius(fraction * projection)
        else:
            fraction = self._limit_consensus_pull(peer, distance)
        if fraction:
            self._refused_peers.discard(peer)
        else:
            self._refused_peers.add(peer)
        return fraction

    def is_ignored(self, peer: int) -> bool:
        """Return whether the consensus phase may end while the model of `peer` is distant."""
        return peer in self._refused_peers and self._median.is_current

    @property
    def _expected_distance(self) -> float:
        """Earlier steps count, because a distance shrinks more slowly than the learning rate."""
        return max(self._recent_radii) + self._median.distance

    def _check_plausibility(self, peer: int, distance: float) -> bool:
        """Return whether an honest model can be at `distance`, and log a peer that never is."""
        model = self._context.state.model
        if distance <= _IMPLAUSIBLE_DISTANCE * self._expected_distance or (
            distance <= _IMPLAUSIBLE_RELATIVE_DISTANCE * summarize_vector(model).squared_norm ** 0.5
        ):
            self._implausible_counts.pop(peer, None)
            return True
        self._implausible_counts[peer] += 1
        if self._implausible_counts[peer] == _LOGGED_REFUSAL_COUNT:
            message = f"worker {peer}: its models are far from the other workers' and are not mixed"
            self._context.log_event("refused_model", message, is_warning=True)
        return False

    def _limit_training_pull(self, peer: int, distance: float) -> float:
        radius = self.step_radius
        if distance <= radius:
            return 1.0
        # Steps shrink with the learning rate, while the median distance is that of the snapshot.
        ignored_distance = _IGNORED_STEP_RADII * max(radius, self._snapshot_step_radius)
        excess = max(0.0, self._median.distance - ignored_distance)
        if self._is_rare_remote_link(peer):
            radius = _REMOTE_RADIUS_FACTOR * radius + excess
        else:
            radius += _LOCAL_EXCESS_GAIN * excess
        return min(1.0, max(radius, self._follower_radius) / distance)

    def _update_follower_radius(self, difference: Projection) -> None:
        """Outside the core, a worker pushes its tracker away, so its steps may vanish.

        The radius grows only if most pulls agree on a direction. It shrinks slowly, or the tiers
        would stop and start in waves.
        """
        self._mean_difference += (1 - _DIFFERENCE_SMOOTHING) * (difference - self._mean_difference)
        radius = _FOLLOWER_GAIN * math.sqrt(self._mean_difference.dot(self._mean_difference))
        self._follower_radius = max(radius, _FOLLOWER_RADIUS_DECAY * self._follower_radius)

    def _limit_consensus_pull(self, peer: int, distance: float) -> float:
        """Limit the total for each peer, because no gradient undoes a displacement any more.

        A worker refuses only peers that are farther from the median than itself. These approach by
        their own pulls, and use none of their budget until then.
        """
        if distance > _CONSENSUS_REFUSAL_DISTANCE * self._expected_distance:
            return 0.0
        budget = _CONSENSUS_BUDGET * (self.step_radius + self._median.distance)
        # The terms do not show a displacement in the null space of their projection.
        budget += self._first_distances.setdefault(peer, distance)
        if self._is_rare_remote_link(peer):
            budget *= _REMOTE_RADIUS_FACTOR
        # An attack moves all workers together, which would use up the honest peers' budgets too.
        other_totals = (total for other, total in self._consensus_totals.items() if other != peer)
        budget += min(min(other_totals, default=0.0), _MAX_COMMON_BUDGETS * budget)
        total = self._consensus_totals.get(peer, 0.0) + self._context.mixer.mixing_weight * distance
        if total > budget:
            return 0.0
        self._consensus_totals[peer] = total
        return 1.0

    def _is_rare_remote_link(self, peer: int) -> bool:
        """Return whether `peer` is in another site, while most neighbors are in this one."""
        context, members = self._context, self._context.membership.members
        if peer not in members or not context.is_member:
            return False
        site, neighbors = members[context.index].site, context.neighborhood.neighbors
        local_count = sum(members[neighbor].site == site for neighbor in neighbors)
        return members[peer].site != site and 2 * local_count >= len(neighbors)
