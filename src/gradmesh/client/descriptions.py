"""Sentences that the command line and the report share."""

from collections.abc import Collection, Iterable, Sequence
from itertools import groupby
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from gradmesh.audit.changes import FailedChange
    from gradmesh.client.job_status import JobStatus

_WAIT_DESCRIPTIONS = {
    "quorum": (
        "waiting for a quorum: a round needs {quorum_size} of the {worker_count} workers with a "
        "path to one leader.{absent} Start them, or repair their links; `gradmesh check KIT` tests "
        "those. Run `gradmesh members remove` for the workers that will not return."
    ),
    "start": (
        "waiting for workers to start.{absent} Start them. After network.start_timeout_seconds, "
        "the others continue if they are enough to have every published round."
    ),
    "recovery": (
        "waiting for workers {required}: they may have published rounds, or a final model, that "
        "the others lack. Start them, also if they have finished or were removed. If they have "
        "never run, or are stopped and you accept that loss, run "
        "`gradmesh members waive KITS INDEX...`."
    ),
    "gradients": (
        "waiting for gradients: a quorum is connected, and workers are still computing, syncing or "
        "sending. If a round should not take this long, check their processors, the links between "
        "sites, and the disks of their state directories and shards."
    ),
    "stragglers": (
        "waiting for slow workers: each round needs a gradient from each. If they take too long, "
        "the job continues without them, and names those that it still lacks at its end."
    ),
    "checkpoint": (
        "waiting for the checkpoint that the job has returned to: its copy is damaged or missing, "
        "and no connected worker has sent an intact one. Start any absent worker, or choose "
        "another round from `gradmesh checkpoints`, and run `gradmesh restore`."
    ),
    "catch_up": (
        "waiting for workers that have returned: they would fall further behind at the others' "
        "pace. Check the link to their site, or stop them."
    ),
    "rows": (
        "waiting for rows: no connected worker has any within data.window and data.label_delay."
        "{absent} Deliver labelled files, or change those keys with `gradmesh set`."
    ),
    "restart": (
        "waiting at the last round for workers whose weight is too low.{absent} Start them, or the "
        "job ends after network.start_timeout_seconds and names them as missing."
    ),
}


def describe_wait(status: "JobStatus") -> str:
    """Return the cause and the remedy, or "" if the job is not waiting."""
    if status.term is None:
        return ""
    if status.term.slow_workers and status.term.wait_reason in (None, "stragglers"):
        return _describe_slow_workers(status.term.slow_workers, status.term.lagging_workers)
    if status.term.wait_reason is None:
        return ""
    absent = [w.index for w in status.workers if w.state in ("unreachable", "stopped")]
    return _WAIT_DESCRIPTIONS[status.term.wait_reason].format(
        quorum_size=status.quorum_size,
        worker_count=len(status.workers),
        required=format_indexes(status.term.required_workers),
        absent=f" Absent workers: {format_indexes(absent)}." if absent else "",
    )


def _describe_slow_workers(slow: Sequence[int], lagging: Sequence[int]) -> str:
    sentences = []
    if late := set(slow).difference(lagging):
        sentences.append(
            f"slowed by workers {format_indexes(late)}: their gradients arrive late, so rounds "
            "wait for them or lack them. Check their links, their processors, and the disks of "
            "their state directories and shards."
        )
    if lagging:
        sentences.append(
            f"lagging workers {format_indexes(lagging)}: they are catching up, or their gradient "
            "or disk hangs, so rounds lack them. Their event logs have the details."
        )
    return "\n".join(sentences)


def list_membership_warnings(status: "JobStatus") -> list[str]:
    warnings = []
    if status.outdated_workers:
        warnings.append(describe_outdated_workers(status.outdated_workers))
    if status.has_pending_change:
        warnings.append("a change of this kit is pending: no quorum has logged it yet")
    warnings += map(describe_failed_change, status.failed_changes)
    if status.altered_sums:
        warnings.append(describe_altered_sums(status.altered_sums))
    if status.has_lost_defense:
        warnings.append(describe_lost_defense(len(status.workers)))
    return warnings


def describe_altered_sums(indexes: Collection[int]) -> str:
    return f"altered sums: {describe_workers(indexes)} failed the checks; see `gradmesh audit`"


def describe_failed_change(change: "FailedChange") -> str:
    return f"change {change.version} ({change.action}) has failed: {change.message}"


def describe_outdated_workers(indexes: Iterable[int]) -> str:
    return (
        f"workers {format_indexes(indexes)} have not logged every change of this kit, so a "
        "setting, a restore or a revocation may not be in force; "
        "run `gradmesh members deliver KITS`"
    )


def describe_lost_defense(member_count: int) -> str:
    return (
        f"the defense against attackers is off: it needs 20 members, and {member_count} remain. "
        "One worker can now change the model without a bound; `gradmesh members add` restores it"
    )


def format_age(seconds: float | None) -> str | None:
    """Use the units of `data.window`."""
    if seconds is None:
        return None
    units = (("d", 86_400), ("h", 3600), ("m", 60))
    unit, size = next((item for item in units if abs(seconds) >= item[1]), ("s", 1))
    return f"{seconds / size:.1f}{unit}"


def describe_workers(indexes: Collection[int]) -> str:
    return f"{'workers' if len(indexes) > 1 else 'worker'} {format_indexes(indexes)}"


def format_indexes(indexes: Iterable[int]) -> str:
    """Return a list of ranges, such as "0-3, 7"."""
    groups = groupby(enumerate(sorted(indexes)), key=lambda pair: pair[1] - pair[0])
    runs = ([index for _, index in group] for _, group in groups)
    return ", ".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs)
