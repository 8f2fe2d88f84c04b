"""`gradmesh status --watch`."""

import shutil
import statistics
import sys
import textwrap
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

from gradmesh.audit.weights import is_underweighted
from gradmesh.cli import output
from gradmesh.client.descriptions import describe_wait, format_indexes, list_membership_warnings
from gradmesh.client.job_status import JobStatus, WorkerSummary
from gradmesh.client.status import get_job_status
from gradmesh.errors import GradmeshError, InputError
from gradmesh.protocol import LIMITED_WEIGHT

# The title, two headers, two blank lines, the count of omitted workers, and the cursor.
_FIXED_LINE_COUNT = 7
_QUALITY_FIELDS = ("log_loss", "roc_auc", "recall_at_1_percent")
_CLEAR_SCREEN = "\x1b[H\x1b[J"


def watch_status(path: Path, interval_seconds: float, *, is_json: bool) -> None:
    """Return on Ctrl-C, or once no worker runs. An outage of all workers does not end it."""
    with suppress(KeyboardInterrupt):
        while not _refresh_status(path, is_json=is_json):
            time.sleep(interval_seconds)


def print_overview(status: JobStatus, line_count: int) -> None:
    """Print each site, and as many workers as fit in `line_count` lines, problems first."""
    print(f"{time.strftime('%X')} {output.describe_job(status)}")
    width = shutil.get_terminal_size().columns
    warnings = [describe_wait(status), *list_membership_warnings(status)]
    if indexes := format_indexes(item.worker for item in status.rejected_files):
        warnings.append(f"workers {indexes} have rejected files; `gradmesh status` lists them")
    warning_lines = [line for warning in warnings for line in textwrap.wrap(warning, width)]
    print(*warning_lines, "", sep="\n")
    sites = defaultdict(list)
    for worker in status.workers:
        sites[worker.site].append(worker)
    rows = [[site, *_summarize_site(workers)] for site, workers in sites.items()]
    rows.insert(0, ["site", "round", "loss", "workers"])
    if qualities := {quality.site: quality for quality in status.quality}:
        rows[0][3:3] = _QUALITY_FIELDS
        for row, site in zip(rows[1:], sites, strict=True):
            values = (getattr(qualities.get(site), name, None) for name in _QUALITY_FIELDS)
            row[3:3] = map(output.format_number, values)
    output.print_table(rows)
    workers = sorted(status.workers, key=lambda w: _describe_state(w) in ("training", "finished"))
    shown = workers[: max(1, line_count - len(warning_lines) - len(sites) - _FIXED_LINE_COUNT)]
    rows = [
        [
            w.index,
            w.site,
            _describe_state(w),
            w.round,
            output.format_number(w.loss),
            output.format_weight(w.applied_weight),
        ]
        for w in shown
    ]
    print()
    output.print_table([["worker", "site", "state", "round", "loss", "weight"], *rows])
    if len(shown) < len(workers):
        print(f"and {len(workers) - len(shown)} more workers")


def _refresh_status(path: Path, *, is_json: bool) -> bool:
    """Return whether the job has ended or stopped."""
    try:
        status = get_job_status(path)
    except InputError:
        raise
    except GradmeshError as error:
        print(f"{time.strftime('%X')} {error}", file=sys.stderr)
        return False
    if is_json:
        output.print_json(status)
    else:
        print(_CLEAR_SCREEN if sys.stdout.isatty() else "", end="")
        print_overview(status, shutil.get_terminal_size().lines)
    sys.stdout.flush()
    states = {worker.state for worker in status.workers}
    return states == {"stopped"} or (
        "finished" in states and not states & {"training", "recovering"}
    )


def _summarize_site(workers: list[WorkerSummary]) -> list[object]:
    losses = [worker.loss for worker in workers if worker.loss is not None]
    rounds = [worker.round for worker in workers if worker.round is not None]
    states = Counter(_describe_state(worker).partition(" ")[0] for worker in workers)
    return [
        statistics.median_low(rounds) if rounds else None,
        output.format_number(statistics.median(losses) if losses else None),
        ", ".join(f"{count} {state}" for state, count in states.most_common()),
    ]


def _describe_state(worker: WorkerSummary) -> str:
    if worker.state == "training" and worker.effective_weight < LIMITED_WEIGHT:
        return f"limited (weight {worker.effective_weight:.2f})"
    if worker.state in ("training", "finished") and is_underweighted(worker.applied_weight):
        return "underweighted"
    return worker.state
