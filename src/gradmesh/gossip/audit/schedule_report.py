"""What the routing schedule of a job will give, before the job runs."""

from functools import cache

import numpy as np
from msgspec import Struct

from gradmesh.errors import InputError
from gradmesh.gossip.audit.planned_weights import (
    MAX_ROUND_COUNT,
    WEIGHT_TOLERANCE,
    PlannedRound,
    compute_effective_node_count,
    compute_mixing_rounds,
    compute_required_rounds,
    scale_directions,
)
from gradmesh.gossip.route_plan import NO_TARGET, RoutePlan
from gradmesh.protocol import Membership, ProtocolSettings, TrackingConfig

# One period of the default schedule.
_PLANNED_ROUND_COUNT = 240
_MAX_SAMPLE_SIZE = 16
# One site of any size needs fewer rounds than this, so the topology is not what limits such a job.
_FAST_TOPOLOGY_ROUNDS = 300
# The plan has no delay, which makes a chain of sites oscillate until the learning rate has decayed.
# Each site on the longest path then needs this many rounds: journal/late-faults.md.
_ROUNDS_PER_LOCAL_SITE = 100
_ROUNDS_PER_REMOTE_SITE = 240
_MIN_CHAIN_LENGTH = 3


class ScheduleReport(Struct, frozen=True, kw_only=True):
    """Figures for workers of equal speed. Only `required_rounds` allows for delay.

    Attributes:
        required_rounds: The rounds until each worker's weight in the objective is within 2%.
        cross_site_fraction: The part of all pulls and pushes that leaves a site.
        max_fan_in: The pulls that the busiest worker answers in a round, on average.
    """

    effective_node_count: float
    mixing_rounds: int
    required_rounds: int
    cross_site_fraction: float
    max_fan_in: float


def analyze_schedule(
    settings: ProtocolSettings, membership: Membership, *, is_remote: bool = False
) -> ScheduleReport:
    """`membership` has the indexes from 0 on. `is_remote` assumes a 5-round trip between sites."""
    plan = RoutePlan(settings, membership)
    period = _create_period(plan, settings.tracking, membership.index_count)
    names = [member.site for _, member in sorted(membership.members.items())]
    sites = np.unique(names, return_inverse=True)[1]
    # The first and the last worker of each site.
    edges = np.flatnonzero((np.diff(sites, prepend=-1) != 0) | (np.diff(sites, append=-1) != 0))
    ranks = np.linspace(0, len(edges) - 1, min(len(edges), _MAX_SAMPLE_SIZE)).astype(int)
    sample = edges[ranks].tolist()
    peers = np.array([step.peers for step in period])
    has_link = peers != np.arange(len(sites))
    required_rounds = compute_required_rounds(period, sample, settings.tracking.smoothing)
    if (chain_length := 1 + max(plan.graph.distances.values())) >= _MIN_CHAIN_LENGTH:
        site_rounds = _ROUNDS_PER_REMOTE_SITE if is_remote else _ROUNDS_PER_LOCAL_SITE
        required_rounds = max(required_rounds, chain_length * site_rounds)
    return ScheduleReport(
        effective_node_count=float(compute_effective_node_count(period)),
        mixing_rounds=compute_mixing_rounds(period, sample),
        required_rounds=required_rounds,
        cross_site_fraction=float((sites[peers] != sites).sum() / max(1, has_link.sum())),
        max_fan_in=float(np.bincount(peers[has_link], minlength=1).max() / len(period)),
    )


def check_mixing(report: ScheduleReport, rounds: int) -> None:
    """Raise InputError if the topology mixes too slowly for a job of `rounds`."""
    is_bounded = report.required_rounds < MAX_ROUND_COUNT
    if is_bounded and report.required_rounds <= max(rounds, _FAST_TOPOLOGY_ROUNDS):
        return
    remedy = f"raise training.rounds to {report.required_rounds} or more, or " if is_bounded else ""
    raise InputError(
        f"the workers mix too slowly (mixing time {report.mixing_rounds} rounds): after "
        f"{rounds if is_bounded else MAX_ROUND_COUNT} rounds, their weights in the objective would "
        f"be wrong by more than {WEIGHT_TOLERANCE:.0%}; {remedy}shorten the dial paths in "
        "sites.dials, or use the defaults of [tracking]"
    )


def _create_period(
    plan: RoutePlan, tracking: TrackingConfig, worker_count: int
) -> list[PlannedRound]:
    """Return the first rounds of the schedule. Each worker starts at the slot of its index."""
    compute_targets = cache(plan.compute_targets)
    indexes = np.arange(worker_count)
    period = []
    for position in range(_PLANNED_ROUND_COUNT):
        targets = np.array(
            [compute_targets(*pair) for pair in enumerate(plan.get_epochs(position))]
        )
        peers = targets[(indexes + position) % len(targets), indexes]
        peers = np.where(peers == NO_TARGET, indexes, peers)
        period.append(PlannedRound(peers, plan.mixing_weights, tracking.push_fraction))
    return scale_directions(period, plan.relayed_counts)
