"""When a worker replaces its model by a much more recent one, or by the result of the job.

A replacement discards the own model, so no single peer may supply it where members may lie. The
heartbeat table must confirm that such models exist, and the worker adopts the median of several.
It picks their sources at random, because liars may be its neighbors and may answer first.
"""

import math

from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.messages import Header
from gradmesh.gossip.mixing import PulledModel, measure_distance
from gradmesh.kernels.vectors import compute_median

_MIN_SOURCE_COUNT, _MAX_SOURCE_COUNT = 3, 7
# Sources beyond the minimum must fit in this much memory.
_MAX_SOURCE_BYTES = 2**29
# After this many liveness timeouts, fewer sources suffice, because the topology may have no more.
_FALLBACK_TIMEOUTS = 2
# A final model within this part of the consensus tolerance needs no other source.
_FINAL_DISTANCE_FACTOR = 0.25
# Until most members have finished, a final model counts only within this relative distance.
_MAX_EARLY_FINAL_DISTANCE = 0.01
_PUSH_REQUEST_TICKS = 2


class ReplacementGate:
    """Collects the models in `Mixer.superseding_models` until there are enough."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._superseded_since = self._collecting_since = math.inf
        self._asked_peers: set[int] = set()
        self._seed = context.verifier.rng.getrandbits(60)

    def limit_claims(self, header: Header, now: float) -> None:
        """Lower `header.model_round` and clear `header.is_final` unless they are confirmed."""
        context = self._context
        if not context.mixer.is_superseded_by(header):
            return
        if header.is_final:
            header.is_final = context.is_confirmed("phase", Phase.FINISHED, now)
        confirmed_round = context.find_confirmed_value("model_round", header.model_round, now)
        header.model_round = min(
            header.model_round, max(confirmed_round, context.state.progress.model_round)
        )

    def request_model(self, peer: int, header: Header, now: float) -> bool:
        """Return whether to ask the dialer `peer` for its model, because pulls do not suffice.

        That happens when the workers that this one may dial have missed the same rounds.
        """
        context = self._context
        if not context.mixer.is_superseded_by(header):
            return False
        if model := context.mixer.superseding_models.get(peer):
            # A model that waits for others would be stale itself by the time it is adopted.
            is_outdated = header.model_round > model.model_round + context.limits.lead_rounds
            return is_outdated and peer in self._asked_peers
        if len(self._find_models()) >= self._count_required_sources():
            return False
        self._superseded_since = min(self._superseded_since, now)
        if now - self._superseded_since <= _PUSH_REQUEST_TICKS * context.limits.tick_seconds:
            return False
        self._asked_peers.add(peer)
        return True

    def is_model_requested(self, peer: int, header: Header) -> bool:
        return peer in self._asked_peers and self._context.mixer.is_superseded_by(header)

    def find_missing_sources(self, now: float) -> list[int]:
        """Return the peers to pull from, besides the neighbors."""
        received = self._context.mixer.superseding_models
        return [peer for peer in self._select_sources(now) if peer not in received]

    def find_confirmed_models(self, now: float) -> list[PulledModel]:
        """Return the models whose median may replace the own model, or an empty list."""
        context = self._context
        if not (models_by_peer := self._find_credible_models()):
            return []
        models, sources = list(models_by_peer.values()), self._select_sources(now)
        selected = [models_by_peer[peer] for peer in sources if peer in models_by_peer]
        if len(selected) >= max(
            _MIN_SOURCE_COUNT, min(len(sources), self._count_required_sources())
        ):
            return selected
        self._collecting_since = min(self._collecting_since, now)
        timeout = _FALLBACK_TIMEOUTS * context.limits.liveness_seconds
        has_honest_majority = len(models) > 2 * context.limits.tolerated_count
        if has_honest_majority or now - self._collecting_since > timeout:
            return models
        has_converged = context.phase == Phase.CONVERGED and context.get_view(now).has_majority
        if not (has_converged and models[0].is_final):
            return []
        limit = _FINAL_DISTANCE_FACTOR * context.settings.tracking.consensus_tolerance
        return [m for m in models if measure_distance(m.parameters, context.state.model) <= limit]

    def adopt_models(self, now: float) -> PulledModel | None:
        """Replace the own model by the median of the confirmed models, and return one of them."""
        models, context = self.find_confirmed_models(now), self._context
        if not models:
            return None
        context.state.model = compute_median([model.parameters for model in models])
        context.state.progress.model_round = max(model.model_round for model in models)
        self._superseded_since = self._collecting_since = math.inf
        self._asked_peers.clear()
        context.mixer.superseding_models.clear()
        context.mixer.pulled_models.clear()
        return models[0]

    def _find_credible_models(self) -> dict[int, PulledModel]:
        """Liars can finish first, and are then most of the sources of a final model."""
        context, table = self._context, self._context.heartbeats
        if not context.mixer.superseding_models:
            return {}
        is_finished = table.rows["phase"][table.member_indexes] >= Phase.FINISHED
        is_early = context.limits.tolerated_count > 0 and is_finished.mean() < 0.5
        return {
            peer: model
            for peer, model in self._find_models().items()
            if not (is_early and model.is_final)
            or measure_distance(model.parameters, context.state.model) <= _MAX_EARLY_FINAL_DISTANCE
        }

    def _find_models(self) -> dict[int, PulledModel]:
        """Return the final models, or else the most recent ones, by peer."""
        models = self._context.mixer.superseding_models
        if final_models := {peer: model for peer, model in models.items() if model.is_final}:
            return final_models
        latest_round = max((model.model_round for model in models.values()), default=0)
        oldest_round = latest_round - self._context.limits.stale_rounds
        return {peer: model for peer, model in models.items() if model.model_round >= oldest_round}

    def _select_sources(self, now: float) -> list[int]:
        """Return one more peer than required, in an order that no liar can predict or change."""
        context, models = self._context, self._find_models()
        if not models or not context.limits.tolerated_count:
            return []
        live_indexes = context.get_view(now).live_indexes
        rows = context.heartbeats.get_rows(live_indexes)
        if next(iter(models.values())).is_final:
            is_source = rows["phase"] >= Phase.FINISHED
        else:
            own_round = context.state.progress.model_round
            is_source = rows["model_round"] > own_round + context.limits.stale_rounds
        peers = context.neighborhood.links.keys() & live_indexes[is_source].tolist()
        ordered = sorted(peers, key=lambda peer: hash((self._seed, peer)))
        return ordered[: self._count_required_sources() + 1]

    def _count_required_sources(self) -> int:
        affordable_count = max(
            _MIN_SOURCE_COUNT, _MAX_SOURCE_BYTES // self._context.state.model.nbytes
        )
        return min(
            _MAX_SOURCE_COUNT, affordable_count, 2 * self._context.limits.tolerated_count + 1
        )
