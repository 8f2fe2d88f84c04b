"""`gradmesh speedup`: the effective node count, from the minibatches that a model has applied."""

import statistics
from dataclasses import dataclass
from pathlib import Path

from gradmesh.client.cluster import open_cluster
from gradmesh.client.states import is_state_directory, read_durable_state, read_newest_state
from gradmesh.errors import GradmeshError, InputError
from gradmesh.protocol import StoredState, summarize_weights
from gradmesh.provisioning.kit import read_manifest, read_membership
from gradmesh.provisioning.tree_layout import compute_effective_node_count


@dataclass(frozen=True)
class AppliedWeights:
    """The weights of the gradients from the rounds `first_round` to `last_round`.

    Attributes:
        effective_node_count: The number of equally weighted gradients a round that would give the
            model the same noise.
        worker_weights: Each worker's part of the total weight, scaled to a mean of 1.
    """

    effective_node_count: float
    worker_weights: dict[int, float]
    first_round: int
    last_round: int


def measure_run_weights(path: Path) -> AppliedWeights:
    """Measure a run, live or stopped. Any worker's state directory has the counts."""
    if is_state_directory(path):
        return _measure_weights(path, read_durable_state(path))
    cluster = open_cluster(path)
    if cluster.run is None:
        raise InputError(
            f"{path} is a kit, which has no minibatch counts; name the state directory of any "
            "worker, on that worker's machine"
        )
    state = read_newest_state(cluster.run, cluster.membership.members)
    return _measure_weights(cluster.kit_directory, state)


def _measure_weights(manifest_directory: Path, state: StoredState | None) -> AppliedWeights:
    if not (state and state.head.plan.cursors.any()):
        raise GradmeshError("no weights are durable yet; retry once the job is training")
    manifest, ledger = read_manifest(manifest_directory), state.head.ledger
    membership = read_membership(manifest_directory, state.hard_state.amendments)
    applied = summarize_weights(ledger, membership).applied_weights
    weights = {i: weight * membership.objective_weights[i] for i, weight in applied.items()}
    # A model that early stopping has returned to has only the rounds until then.
    round_count = min(
        ledger.round - ledger.skipped_rounds, ledger.model.step_count + ledger.extension_rounds
    )
    minibatch_count: float = round_count * manifest.job.training.min_local_steps
    if {"training.batch_size", "training.local_steps"} & ledger.overrides.keys():
        # The ledger does not have the round of that change, so the fastest worker is the ideal.
        minibatch_count = ledger.plan.cursors.max() * round_count / ledger.model.step_count
    speeds = {i: count / minibatch_count for i in weights if (count := ledger.plan.get_cursor(i))}
    mean_weight = statistics.fmean(weights.values())
    return AppliedWeights(
        compute_effective_node_count([weights[i] for i in speeds], list(speeds.values())),
        {index: weight / mean_weight for index, weight in weights.items()},
        first_round=1,
        last_round=ledger.round - ledger.skipped_rounds,
    )
