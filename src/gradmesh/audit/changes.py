"""The operator's signed changes that have had no effect."""

from typing import Protocol

from msgspec import Struct

from gradmesh.protocol import (
    RATE_KEY,
    ROUNDS_KEY,
    Amendment,
    Ledger,
    Membership,
    Overrides,
    is_job_over,
)

_EXTENSION_REMEDY = "extend it with `gradmesh set KITS training.rounds=ROUNDS`"


class FailedChange(Struct, frozen=True):
    """`version` is the number of the amendment, from 1."""

    version: int
    action: str
    message: str


class LoggedOutcome(Protocol):
    """A `Ledger`, or the `WorkerStatus` that repeats its fields."""

    @property
    def failed_restore_version(self) -> int: ...

    @property
    def has_unused_rate(self) -> bool: ...

    @property
    def overrides(self) -> Overrides: ...


def list_failed_changes(
    membership: Membership, logged_version: int, outcome: LoggedOutcome, *, is_over: bool
) -> tuple[FailedChange, ...]:
    """A later restore, or a later change of the rounds or the rate, supersedes a failed one.

    Args:
        logged_version: The number of amendments that the log with `outcome` has.
        is_over: Whether that log is final, so that it never gets the other amendments.
    """
    logged, messages = membership.amendments[:logged_version], dict[int, str]()
    restores = [item for item in logged if item.action == "restore"]
    if restores and restores[-1].version == outcome.failed_restore_version:
        messages[restores[-1].version] = (
            "nothing was restored, because the job had finished, or discarded the checkpoint with "
            f"index {restores[-1].checkpoint_index}; choose another from `gradmesh checkpoints`"
        )
    for item in [a for a in logged if ROUNDS_KEY in a.overrides or a.action == "finish"][-1:]:
        rounds, actual = item.overrides.get(ROUNDS_KEY), outcome.overrides.get(ROUNDS_KEY)
        is_latest = len(logged) == logged_version and not membership.has_later_restore(item.version)
        if is_latest and rounds not in (None, actual):
            messages[item.version] = (
                f"the job had passed {ROUNDS_KEY} = {rounds} when it logged that change, so its "
                f"schedule ends at {actual} instead"
            )
    rate_changes = [item for item in logged if RATE_KEY in item.overrides]
    if outcome.has_unused_rate and rate_changes and not _may_add_steps(membership, logged_version):
        messages[rate_changes[-1].version] = (
            f"no step uses {RATE_KEY} = {outcome.overrides.get(RATE_KEY)}, because the job had "
            "reached the end of its schedule, and a repair repeats steps at their former rate; to "
            f"train on with it, {_EXTENSION_REMEDY}"
        )
    for item in membership.amendments[logged_version:] if is_over else ():
        if message := _describe_late_change(item):
            messages[item.version] = f"the job finished before {message}"
    return tuple(
        FailedChange(version, membership.amendments[version - 1].action, messages[version])
        for version in sorted(messages)
    )


def find_logged_failures(ledger: Ledger, membership: Membership) -> tuple[FailedChange, ...]:
    is_over = is_job_over(ledger, membership)
    return list_failed_changes(membership, ledger.membership_version, ledger, is_over=is_over)


def _may_add_steps(membership: Membership, logged_version: int) -> bool:
    """Return whether an amendment that the log lacks restores a checkpoint or sets the rounds."""
    pending = membership.amendments[logged_version:]
    return any(item.action == "restore" or ROUNDS_KEY in item.overrides for item in pending)


def _describe_late_change(amendment: Amendment) -> str | None:
    worker, lacks_it = f"worker {amendment.member.index}", "so its final model lacks that change"
    return {
        "add": f"{worker} was added, {lacks_it}; {_EXTENSION_REMEDY}",
        "remove": f"{worker} was removed, {lacks_it}; provision a new job",
        "update": f"the shard of {worker} was updated, {lacks_it}; {_EXTENSION_REMEDY}",
        "allow": f"the allowance of {worker} changed, {lacks_it}; {_EXTENSION_REMEDY}",
        "restore": "the restore; provision a new job",
        "set": f"the settings changed; to train on with them, {_EXTENSION_REMEDY}",
        "revoke": (
            f"{worker} was revoked, so its final model includes any gradients that it "
            "contributed; provision a new job to exclude those"
        ),
    }.get(amendment.action)
