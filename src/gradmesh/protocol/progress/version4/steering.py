"""Version 4 of `progress.steering`."""

import numpy as np
from msgspec.structs import replace

from gradmesh.protocol.consensus.members import Amendment
from gradmesh.protocol.progress.version4.accounts import ModelProgress
from gradmesh.protocol.progress.version4.ledger import Ledger
from gradmesh.protocol.progress.version4.participation import Participation
from gradmesh.protocol.wire.entries import RoundSum
from gradmesh.protocol.wire.settings import Overrides, ProtocolSettings

ROUNDS_KEY = "training.rounds"
_MAX_SPAN_FRACTION = 0.25


def resolve_overrides(ledger: Ledger, amendment: Amendment, initial: ProtocolSettings) -> Overrides:
    overrides, position = ledger.overrides | amendment.overrides, ledger.model.max_position
    has_passed = int(amendment.overrides.get(ROUNDS_KEY, position + 1)) <= position
    if has_passed or amendment.action == "finish":
        last_position = position + initial.apply_overrides(overrides).decay_rounds
        overrides[ROUNDS_KEY] = min(initial.apply_overrides(ledger.overrides).rounds, last_position)
    return overrides


def scale_peak_rate(model: ModelProgress, ratio: float) -> ModelProgress:
    return replace(model, scheduled_factor=model.scheduled_factor / ratio)


def compute_average_span(decay_rounds: int, step_count: int) -> float:
    return max(1.0, min(decay_rounds / 2, _MAX_SPAN_FRACTION * step_count))


def cancel_debts(
    previous: ModelProgress,
    model: ModelProgress,
    parts: Participation,
    round_sum: RoundSum,
    settings: ProtocolSettings,
) -> ModelProgress:
    accounts = model.copy_accounts()
    debts = previous.accounts["debt"] + parts.is_absent - parts.is_contributing
    accounts["present_seconds"] += round_sum.delay_seconds + round_sum.compute_seconds
    accounts["present_seconds"] *= ~parts.is_absent
    debts *= accounts["present_seconds"] < settings.window_seconds
    accounts["debt"], accounts["missed_rate"] = np.maximum(debts, 0), 0
    if not settings.has_row_owners:
        span = compute_average_span(settings.decay_rounds, model.step_count)
        deficits = accounts["average_deficit"] * (1 - 1 / span) + parts.is_absent / span
        accounts["average_deficit"] = deficits * (deficits > 1e-9)
    share = float(min(model.step_count, settings.decay_rounds))
    return replace(model, account_bytes=accounts.tobytes(), share=share)
