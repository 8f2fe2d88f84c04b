"""The state of a worker whose model was trained by the gossip engine of releases up to 0.3.0.

Nobody leads term 0, so its versions are free for these models. They have no signature, and every
worker has another. The first leader continues from the newest, as after any election.
"""

import statistics
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import replace

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.protocol.exchange.tally import TALLY_TYPE
from gradmesh.protocol.exchange.versions import (
    Header,
    Progress,
    Version,
    VersionId,
    create_model_state,
)
from gradmesh.protocol.membership.certificates import FinalCertificate
from gradmesh.protocol.membership.roster import TERMS_PER_VERSION
from gradmesh.protocol.records import DurableState

# The relative distance within which the final models of a gossip job counted as equal.
_CONSENSUS_TOLERANCE = 1e-4


def import_model(
    state: DurableState,
    model: FloatVector,
    contributor_indexes: Collection[int],
    *,
    number: int,
    position: int,
    is_final: bool,
) -> DurableState:
    """Return `state` with `model` as version `number`, in which all contributors count equally."""
    owner = state.owner
    tally = np.zeros(1 + max([owner.index, *contributor_indexes]), TALLY_TYPE)
    tally["weight"][list(contributor_indexes)] = 1 / max(1, len(contributor_indexes))
    tally["recent_absence"] = tally["weight"] == 0
    tally["step_index"][owner.index] = owner.first_step_index
    version = Version(Header(), create_model_state(model, tally))
    digest = version.compute_digest()
    progress = Progress(position=position, round=state.round, committed_round=state.round)
    # The signature only gives different models different identifiers.
    header = Header(
        number=number,
        parent=VersionId(len(state.amendments) * TERMS_PER_VERSION),
        progress=progress,
        is_proposal=is_final,
        digest=digest,
        signature=digest,
    )
    final = FinalCertificate(header, ()) if is_final else None
    return replace(state, version=replace(version, header=header), final=final)


def select_typical_state(states: Sequence[DurableState]) -> DurableState:
    """Return a recent one with the median model, and with the majority's missing workers."""
    center = np.median([state.version.state.model for state in states], axis=0)
    tolerance = _CONSENSUS_TOLERANCE * max(1.0, float(np.linalg.norm(center)))

    def get_recency(state: DurableState) -> tuple[bool, int]:
        return state.final is not None, state.version.id.number

    def measure_distance(state: DurableState) -> float:
        return max(tolerance, float(np.linalg.norm(state.version.state.model - center)))

    median_recency = statistics.median_high(map(get_recency, states))
    recent = [state for state in states if get_recency(state) >= median_recency]
    counts = Counter(index for state in recent for index in _list_contributors(state))
    # No worker listed itself as missing.
    contributors = {index for index, count in counts.items() if 2 * count > len(recent)}
    return min(
        recent, key=lambda s: (measure_distance(s), len(contributors ^ _list_contributors(s)))
    )


def _list_contributors(state: DurableState) -> set[int]:
    return set(np.flatnonzero(state.version.state.tally["weight"]).tolist())
