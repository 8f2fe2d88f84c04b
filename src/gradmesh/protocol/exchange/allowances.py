"""An allowance declares a worker honest, so the steps that clipped it were wrong steps.

The tally knows only its recent factors, and assumes those for all steps of the model. The schedule
then repairs that deficit as it does an added worker's.
"""

import numpy as np

from gradmesh.protocol.exchange.rounds import ClosedRound
from gradmesh.protocol.exchange.tally import (
    WEIGHT_TOLERANCE,
    Tally,
    compute_rate_errors,
    encode_tally,
)
from gradmesh.protocol.settings import ProtocolSettings


def compute_allowance_rates(
    settings: ProtocolSettings, closed: ClosedRound
) -> tuple[bytes, bytes] | None:
    """Return a `Delta.prior_rates`, if a new amendment raises a clipped member's allowance."""
    parent, membership = closed.parent, closed.roster.membership
    if parent.header.membership_version >= membership.version:
        return None
    previous = membership.copy_version(parent.header.membership_version)
    job_allowances = settings.influence.allowances
    indexes = [
        index
        for index in membership.allowances.keys() & membership.members.keys()
        if membership.get_allowance(index, job_allowances)
        > previous.get_allowance(index, job_allowances)
    ]
    tallies = [state.tally for state in (parent.state, parent.best or parent.state)]
    rates, best_rates = (encode_tally(_add_deficits(tally, indexes))[1] for tally in tallies)
    has_changed = [rates, best_rates] != [encode_tally(tally)[1] for tally in tallies]
    return (rates, best_rates) if has_changed else None


def _add_deficits(tally: Tally, indexes: list[int]) -> Tally:
    is_clipped = tally["withheld_weight"] > WEIGHT_TOLERANCE * tally["weight"]
    if not (indexes := np.intersect1d(indexes, np.flatnonzero(is_clipped)).tolist()):
        return tally
    fractions = tally["withheld_weight"][indexes] / tally["weight"][indexes]
    errors = np.maximum(fractions, compute_rate_errors(tally, indexes)[indexes])
    tally = tally.copy()
    tally["settled_rate"][indexes] = 0
    tally["present_rate"][indexes] = (1 - errors) * tally["reported_rate"].max()
    return tally
