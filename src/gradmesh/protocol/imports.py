"""The state of a worker whose model was trained by the gossip engine of releases up to 0.3.0.

Nobody leads term 0, so its versions are free for these models. They have no signature, and every
worker has another. The first leader continues from the newest, as after any election.
"""

from collections.abc import Collection
from dataclasses import replace

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.protocol.exchange.tally import TALLY_TYPE
from gradmesh.protocol.exchange.versions import Header, Progress, Version, create_model_state
from gradmesh.protocol.membership.certificates import FinalCertificate
from gradmesh.protocol.records import DurableState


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
    tally["step_index"][owner.index] = owner.first_step_index
    version = Version(Header(), create_model_state(model, tally))
    digest = version.compute_digest()
    progress = Progress(position=position, round=state.round, committed_round=state.round)
    # The signature only gives different models different identifiers.
    header = Header(
        number=number, progress=progress, is_proposal=is_final, digest=digest, signature=digest
    )
    final = FinalCertificate(header, ()) if is_final else None
    return replace(state, version=replace(version, header=header), final=final)
