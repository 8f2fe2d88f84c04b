"""Limits on tracker mass: for each link, for this worker's net outflow, and for its gradient.

Mass that a limit holds back stays in the sender's tracker, so the first two only delay it. Only
the limit on the gradient changes the objective, and the worker reports it when it does.
"""

import math

import numpy as np

from gradmesh.kernels.vectors import PROJECTION_SIZE
from gradmesh.protocol.influence.allowances import AllowanceTable
from gradmesh.protocol.influence.scale import InfluenceScale, Projection

# Each limit is a multiple of `influence.limit`, the score to which a worker limits its gradient.
_LINK_LIMIT = 0.25
_OUTFLOW_LIMIT = 1.1
ACCUSATION_LIMIT = 1.2
# A link into a gateway, or in a new generation, may carry up to this multiple of that.
MAX_LINK_LOAD = 4.0
# The scale for links grows by at most this factor in `_LINK_MEMORY_ROUNDS`, because an attack
# that displaces the model makes every honest gradient larger.
_MAX_LINK_SCALE_GROWTH = 1.1
# Rounding can make an honest push-sum weight slightly negative, but never less than this.
MIN_WEIGHT = -0.25
# The recent flow on a link decays with this time constant.
_LINK_MEMORY_ROUNDS = 40
# Until there is a scale, a link may carry this multiple of the receiver's largest gradient.
_INITIAL_LINK_LIMIT = 3.0


class FlowLimiter:
    """Decides which fraction of a transfer stays within the limits.

    Attributes:
        scale: None until enough workers have declared their gradients.
    """

    def __init__(self, index: int, allowances: AllowanceTable) -> None:
        self._index = index
        self._allowances = allowances
        self._recent_flows: dict[int, tuple[Projection, int]] = {}
        self._largest_gradient_norm = 0.0
        self._link_norm = math.inf
        self._scale_position = 0
        self.scale: InfluenceScale | None = None

    def set_scale(self, scale: InfluenceScale, position: int, *, is_generation_new: bool) -> None:
        growth = _MAX_LINK_SCALE_GROWTH ** min(
            abs(position - self._scale_position) / _LINK_MEMORY_ROUNDS, 100
        )
        limit = math.inf if is_generation_new else growth * self._link_norm
        self.scale, self._link_norm, self._scale_position = scale, min(scale.norm, limit), position

    def limit_link(
        self, peer: int, share: Projection, position: int, load: float, max_fraction: float
    ) -> float:
        """Return the fraction of `share` to accept from `peer`, and count that as accepted.

        `load` is the number of workers whose mass the link is expected to carry.
        """
        flow, updated_at = self._recent_flows.get(peer, (np.zeros(PROJECTION_SIZE), position))
        flow = flow * np.exp(-abs(position - updated_at) / _LINK_MEMORY_ROUNDS)
        if self.scale:
            limit = _LINK_LIMIT * self._allowances.get_limit(peer, self.scale)
            limit *= min(load, MAX_LINK_LOAD) * self._link_norm / self.scale.norm
            fraction = self.scale.compute_fraction(flow, share, limit, peer)
        else:
            room = _INITIAL_LINK_LIMIT * self._largest_gradient_norm - float(np.linalg.norm(flow))
            fraction = max(0.0, room) / max(float(np.linalg.norm(share)), 1e-30)
        fraction = min(fraction, max_fraction)
        self._recent_flows[peer] = (flow + fraction * share, position)
        return fraction

    def limit_outflow(self, outflow: Projection, change: Projection) -> float:
        """Return the fraction of `change` that keeps this worker's net outflow within its limit."""
        if self.scale is None:
            return 1.0
        limit = _OUTFLOW_LIMIT * self._allowances.get_limit(
            self._index, self.scale, outflow + change
        )
        return self.scale.compute_fraction(outflow, change, limit, self._index)

    def limit_gradient(self, smoothed_gradient: Projection) -> float:
        """Return the factor that brings this worker's smoothed gradient within its limit."""
        norm = float(np.linalg.norm(smoothed_gradient))
        self._largest_gradient_norm = max(self._largest_gradient_norm, norm)
        if self.scale is None:
            return 1.0
        score = self.scale.compute_score(smoothed_gradient, self._index)
        return min(
            1.0,
            self._allowances.get_limit(self._index, self.scale, smoothed_gradient)
            / max(score, 1e-30),
        )

    def forget_links(self, position: int) -> None:
        self._recent_flows = {
            peer: entry
            for peer, entry in self._recent_flows.items()
            if abs(position - entry[1]) < 5 * _LINK_MEMORY_ROUNDS
        }
