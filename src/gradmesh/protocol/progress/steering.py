"""What "set" and "finish" do to a job's progress, and how a continuous job counts absences."""

import numpy as np
from msgspec.structs import replace

from gradmesh.protocol.consensus.members import Amendment, Membership
from gradmesh.protocol.progress.accounts import (
    LOSS_DEVIATION_FACTOR,
    ModelProgress,
    discount_values,
)
from gradmesh.protocol.progress.ledger import RATE_KEY, EarlierRate, Ledger
from gradmesh.protocol.progress.participation import Participation
from gradmesh.protocol.wire.entries import RoundSum
from gradmesh.protocol.wire.settings import Overrides, ProtocolSettings

ROUNDS_KEY = "training.rounds"
# The average of a young job must not retain its untrained models.
_MAX_SPAN_FRACTION = 0.25
# Keys with these prefixes change no step, or none that a restore repeats.
_NEUTRAL_KEY_PREFIXES = ("network.", "training.max_repair_ratio", RATE_KEY)


def resolve_overrides(ledger: Ledger, amendment: Amendment, initial: ProtocolSettings) -> Overrides:
    """Return those after `amendment`. A length that the job has already passed means "finish"."""
    overrides, position = ledger.overrides | amendment.overrides, ledger.reached_position
    has_passed = int(amendment.overrides.get(ROUNDS_KEY, position + 1)) <= position
    if has_passed or amendment.action == "finish":
        last_position = position + initial.apply_overrides(overrides).decay_rounds
        overrides[ROUNDS_KEY] = min(initial.apply_overrides(ledger.overrides).rounds, last_position)
    return overrides


def keeps_steps_repeatable(amendment: Amendment) -> bool:
    """Return whether earlier steps would have the same rows and settings after `amendment`."""
    is_neutral = all(key.startswith(_NEUTRAL_KEY_PREFIXES) for key in amendment.overrides)
    return is_neutral and amendment.action not in ("update", "finish")


def record_earlier_rate(ledger: Ledger) -> tuple[EarlierRate, ...]:
    """Return `Ledger.earlier_rates` with the rates of all steps so far, also of discarded ones."""
    model = ledger.model
    if any(item.applies_to(model) for item in ledger.earlier_rates):
        return ledger.earlier_rates
    overrides = {key: value for key, value in ledger.overrides.items() if key == RATE_KEY}
    return *ledger.earlier_rates, EarlierRate(overrides, model.step_count, model.max_position)


def find_rate_position(ledger: Ledger, initial_rate: float) -> int:
    """Return the end of the last steps that a repair repeats at another rate than the latest."""
    rate, position, end = ledger.overrides.get(RATE_KEY, initial_rate), 0, ledger.model.position
    for item in ledger.earlier_rates:
        if item.applies_to(ledger.model) and item.max_position > end:
            end = item.max_position
            position = position if item.overrides.get(RATE_KEY, initial_rate) == rate else end
    return position


def is_job_over(ledger: Ledger, membership: Membership) -> bool:
    """Return whether the result is certified, and no amendment after `ledger` adds rounds."""
    return ledger.plan.is_final and not any(
        int(amendment.overrides.get(ROUNDS_KEY, 0)) > ledger.model.max_position
        for amendment in membership.amendments[ledger.membership_version :]
    )


def scale_peak_rate(model: ModelProgress, ratio: float) -> ModelProgress:
    """Debts are then repaid at the new rate. At a lower one, the model recovers more slowly."""
    if ratio < 1:
        model = replace(model, former_rate=max(model.peak_rate, model.former_rate))
    return replace(model, scheduled_factor=model.scheduled_factor / ratio)


def compute_average_span(decay_rounds: int, step_count: int) -> float:
    """Return the time constant of a continuous job's moving average, in steps."""
    return max(1.0, min(decay_rounds / 2, _MAX_SPAN_FRACTION * step_count))


def record_continuous_step(
    previous: ModelProgress,
    model: ModelProgress,
    parts: Participation,
    round_sum: RoundSum,
    settings: ProtocolSettings,
) -> ModelProgress:
    """Adjust `model`, the result of `record_step`, to a job that has no end and no repairs.

    Steps for a whole data window cancel a debt. The log has only a lower bound on a step's time.
    The moving average keeps the models that lacked a worker, or had its repayment:
    journal/continuous-jobs.md.
    """
    accounts = model.copy_accounts()
    accounts["present_seconds"] += round_sum.delay_seconds + round_sum.compute_seconds
    accounts["present_seconds"] *= ~parts.is_absent
    is_expired = accounts["present_seconds"] >= settings.window_seconds
    accounts["deviations"][is_expired] = accounts["debt_error"][is_expired] = 0
    accounts["debt"] = accounts["deviations"][:, -1]
    accounts["missed_rate"] = 0
    # Long memories count too, with a surplus as with a lack.
    deviations = replace(model, account_bytes=accounts.tobytes()).compute_relative_deviations()
    deviations = deviations[:, model.compute_memory_weights() < 1]
    shortfalls = np.abs(deviations).max(axis=1) + accounts["debt_error"] / (model.share or 1.0)
    accounts["deficit"] = np.maximum(accounts["deficit"], shortfalls)
    discount = 1 / compute_average_span(settings.decay_rounds, model.step_count)
    discount_values(accounts["average_deficit"], discount)
    accounts["average_deficit"] += discount * parts.is_absent
    for index, factor in round_sum.weight_factors.items():
        change = max(1 - factor, factor * round_sum.clip_factors.get(index, 1.0) - 1, 0.0)
        accounts["average_deficit"][index] += discount * LOSS_DEVIATION_FACTOR * change
    accounts["average_deficit"][accounts["step_count"] <= parts.is_contributing] = 1 - discount
    # The clipped part of the rate is a moving average too, because the job has no end.
    fractions = previous.accounts["clipped_rate"] / (previous.scheduled_rate or 1.0)
    discount_values(fractions, discount)
    clipped_rates = accounts["clipped_rate"] - previous.accounts["clipped_rate"]
    fractions += discount * clipped_rates / (round_sum.rate or 1.0)
    accounts["clipped_rate"] = fractions * model.scheduled_rate
    return replace(model, account_bytes=accounts.tobytes())
