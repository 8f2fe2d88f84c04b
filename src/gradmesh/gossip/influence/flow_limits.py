"""Limits on tracker mass: for each link, for this worker's net outflow, and for its gradient.

Mass that a limit holds back stays in the sender's tracker, so the first two only delay it. Only
the limit on the gradient changes the objective, and the worker reports it when it does.
"""

import math

import numpy as np
from numpy.typing import NDArray

from gradmesh.gossip.influence.allowances import AllowanceTable
from gradmesh.gossip.influence.scale import InfluenceScale, Projection
from gradmesh.kernels.scores import Metric, fit_change

# Two rows: the public projection of a share, and one whose signs only its receiver knows. A sender
# can hide any amount of mass from the first.
ShareViews = NDArray[np.float64]

# Each limit is a multiple of `influence.limit`, the score to which a worker limits its gradient.
_LINK_LIMIT = 0.25
_OUTFLOW_LIMIT = 1.1
ACCUSATION_LIMIT = 1.2
# A link into a gateway, or in a new generation, may carry up to this multiple of that.
MAX_LINK_LOAD = 4.0
# Rounding can make an honest push-sum weight slightly negative, but never less than this.
MIN_WEIGHT = -0.25
# The recent flow on a link decays with this time constant.
_LINK_MEMORY_ROUNDS = 40
# Until there is a scale, a link may carry this multiple of the receiver's largest gradient.
_INITIAL_LINK_LIMIT = 3.0
# Two projections of one vector differ in norm by about an eighth.
_PRIVATE_MARGIN = 1.25
_EUCLIDEAN = Metric(None, 1.0)


class FlowLimiter:
    """Decides which fraction of a transfer stays within the limits.

    Attributes:
        scale: None until enough workers have declared their gradients.
    """

    def __init__(self, index: int, allowances: AllowanceTable) -> None:
        self._index = index
        self._allowances = allowances
        self._recent_flows: dict[int, tuple[ShareViews, int]] = {}
        self._largest_gradient_norm = 0.0
        self.scale: InfluenceScale | None = None

    def limit_link(
        self, peer: int, share: ShareViews, position: int, load: float, max_fraction: float
    ) -> float:
        """Return the fraction of `share` to accept from `peer`, and count that as accepted.

        `load` is the number of workers whose mass the link is expected to carry.
        """
        flow, updated_at = self._recent_flows.get(peer) or (np.zeros_like(share), position)
        flow *= math.exp(-abs(position - updated_at) / _LINK_MEMORY_ROUNDS)
        if self.scale:
            limit = _LINK_LIMIT * self._allowances.get_limit(peer, self.scale)
            limit *= min(load, MAX_LINK_LOAD)
            norm_limit = limit * self.scale.norm
            fraction = self.scale.compute_fraction(flow[0], share[0], limit, peer)
        else:
            norm_limit = _INITIAL_LINK_LIMIT * self._largest_gradient_norm
            fraction = fit_change(_EUCLIDEAN, flow[0], share[0], norm_limit)
        private_fraction = fit_change(_EUCLIDEAN, flow[1], share[1], _PRIVATE_MARGIN * norm_limit)
        fraction = min(fraction, private_fraction, max_fraction)
        flow += share if fraction == 1 else fraction * share
        self._recent_flows[peer] = (flow, position)
        return fraction

    def limit_outflow(self, outflow: Projection, change: Projection) -> float:
        """Return the fraction of `change` that keeps this worker's net outflow within its limit."""
        if self.scale is None:
            # Otherwise a core worker collects a balance for which the first scales convict it.
            norm_limit = _INITIAL_LINK_LIMIT * self._largest_gradient_norm
            return fit_change(_EUCLIDEAN, outflow, change, norm_limit)
        limit = _OUTFLOW_LIMIT * self._allowances.get_limit(self._index, self.scale, outflow)
        return self.scale.compute_fraction(outflow, change, limit, self._index)

    def limit_gradient(self, gradient: Projection) -> float:
        """Return the factor that brings this worker's smoothed gradient within its limit."""
        if self.scale is None:
            norm = math.sqrt(gradient @ gradient)
            self._largest_gradient_norm = max(self._largest_gradient_norm, norm)
            return 1.0
        limit = self._allowances.get_limit(self._index, self.scale, gradient)
        return limit / max(self.scale.compute_score(gradient, self._index), limit)

    def forget_links(self, position: int) -> None:
        self._recent_flows = {
            peer: entry
            for peer, entry in self._recent_flows.items()
            if abs(position - entry[1]) < 5 * _LINK_MEMORY_ROUNDS
        }
