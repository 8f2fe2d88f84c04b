"""What "set" and "finish" do to a job's progress, and how a continuous job forgets absences."""

import numpy as np
from msgspec.structs import replace

from gradmesh.protocol.consensus.members import Amendment, Membership
from gradmesh.protocol.progress.accounts import ModelProgress
from gradmesh.protocol.progress.ledger import Ledger
from gradmesh.protocol.progress.participation import Participation
from gradmesh.protocol.wire.settings import Overrides, ProtocolSettings

ROUNDS_KEY = "training.rounds"


def resolve_overrides(ledger: Ledger, amendment: Amendment, initial: ProtocolSettings) -> Overrides:
    """Return those after `amendment`. A length that the job has already passed means "finish"."""
    overrides, position = ledger.overrides | amendment.overrides, ledger.model.max_position
    has_passed = int(amendment.overrides.get(ROUNDS_KEY, position + 1)) <= position
    if has_passed or amendment.action == "finish":
        last_position = position + initial.apply_overrides(overrides).decay_rounds
        overrides[ROUNDS_KEY] = min(initial.apply_overrides(ledger.overrides).rounds, last_position)
    return overrides


def is_job_over(ledger: Ledger, membership: Membership) -> bool:
    """Return whether the result is certified, and no amendment after `ledger` adds rounds."""
    return ledger.plan.is_final and not any(
        int(amendment.overrides.get(ROUNDS_KEY, 0)) > ledger.model.max_position
        for amendment in membership.amendments[ledger.membership_version :]
    )


def scale_peak_rate(model: ModelProgress, ratio: float) -> ModelProgress:
    """Debts are then repaid at the new rate."""
    return replace(model, scheduled_factor=model.scheduled_factor / ratio)


def cancel_debts(
    previous: ModelProgress, model: ModelProgress, parts: Participation, settings: ProtocolSettings
) -> ModelProgress:
    """In a continuous job, each step of a worker cancels one that it has missed.

    Debts count steps, and `share` those that the moving average of the model spans.
    """
    accounts = model.copy_accounts()
    debts = previous.accounts["debt"] + parts.is_absent - parts.is_contributing
    accounts["debt"] = np.maximum(debts, 0)
    accounts["missed_rate"] = accounts["deficit"] = 0
    share = float(min(model.step_count, settings.decay_rounds))
    return replace(model, account_bytes=accounts.tobytes(), share=share)
