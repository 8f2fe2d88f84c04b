"""Results as text or JSON, and their exit codes."""

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

import typer

from gradmesh.client.descriptions import (
    describe_failed_change,
    describe_wait,
    format_age,
    format_indexes,
    list_membership_warnings,
)

if TYPE_CHECKING:
    from gradmesh.audit.offline import AuditReport
    from gradmesh.client.job_status import JobStatus
    from gradmesh.client.rejected_files import WorkerRejections
    from gradmesh.client.report import JobReport
    from gradmesh.client.speedup import AppliedWeights
    from gradmesh.provisioning.preflight import JobPlan
    from gradmesh.provisioning.tree_layout import TreeLayout
    from gradmesh.training.evaluation import Evaluation
    from gradmesh.training.metrics import Metrics

_AUDIT_EXIT_CODES = {"passed": 0, "failed": 1, "incomplete": 3}
_MAX_LISTED_FILES = 3
_CALIBRATION_FIELDS = ("row_count", "predicted_rate", "positive_rate")
_GROUP_FIELDS = (
    *_CALIBRATION_FIELDS,
    "log_loss",
    "average_precision",
    "roc_auc",
    "recall_at_1_percent",
    "calibration_error",
)


def print_json(value: object) -> None:
    import msgspec

    print(msgspec.json.encode(value).decode())


def print_table(rows: Sequence[Sequence[object]]) -> None:
    cells = [["-" if value is None else str(value) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(map(str.ljust, row, widths)).rstrip())


def print_metrics(columns: "dict[str, Metrics]") -> None:
    """Print one column for each model."""
    from gradmesh.training.metrics import Metrics

    names = Metrics.__struct_fields__
    rows = [[name, *(_format_field(m, name) for m in columns.values())] for name in names]
    print_table([["metric", *columns], *rows])


def print_evaluation(evaluation: "Evaluation", *, is_json: bool) -> None:
    if is_json:
        print_json(evaluation)
        return
    print_metrics({"overall": evaluation})
    rows = [
        [f"{b.min_score:g} to {b.max_score:g}", *_format_fields(b, _CALIBRATION_FIELDS)]
        for b in evaluation.calibration
    ]
    print()
    print_table([["score", *_CALIBRATION_FIELDS], *rows])
    if evaluation.groups:
        rows = [
            [name if name.isprintable() else ascii(name), *_format_fields(group, _GROUP_FIELDS)]
            for name, group in evaluation.groups.items()
        ]
        print()
        print_table([["group", *_GROUP_FIELDS], *rows])


def _format_fields(value: object, names: Sequence[str]) -> list[str | None]:
    return [_format_field(value, name) for name in names]


def _format_field(value: object, name: str) -> str | None:
    """Print a metric of pooled bins as its range."""
    limits = getattr(value, "ranges", {}).get(name, (getattr(value, name),))
    return " to ".join(filter(None, map(format_number, dict.fromkeys(limits)))) or None


def format_number(value: float | None) -> str | None:
    if value is None:
        return None
    return str(value) if isinstance(value, int) else f"{value:.5f}"


def describe_job(status: "JobStatus") -> str:
    audit = f"; online audit: {status.audit}" if status.audit else ""
    term = f"; term {status.term.name}, led by worker {status.term.leader}" if status.term else ""
    position = status.repeat_position
    repeat = "" if position is None else f"; repeating rounds, at position {position}"
    if status.expected_last_round not in (None, status.total_rounds):
        repeat += f"; expected last round {status.expected_last_round}"
    length = f"{status.total_rounds} rounds" if status.total_rounds else "continuous"
    return f"job {status.job_id}: {length}{repeat}{term}{audit}"


def format_weight(weight: float | None) -> str | None:
    return None if weight is None else f"{weight:.3f}"


def print_status(status: "JobStatus") -> None:
    from gradmesh.protocol import LIMITED_WEIGHT

    rows: list[list[object]] = [
        ["worker", "site", "state", "round", "loss", "pid", "weight", "debt"]
    ]
    rows += (
        [
            w.index,
            w.site,
            w.state,
            w.round,
            format_number(w.loss),
            w.pid,
            format_weight(w.applied_weight),
            format_weight(w.debt or None),
        ]
        for w in status.workers
    )
    ages = [format_age(worker.newest_row_age_seconds) for worker in status.workers]
    if any(ages):
        rows = [[*row, age] for row, age in zip(rows, ["newest_row_age", *ages], strict=True)]
    print_table(rows)
    print_quality(status)
    for worker in status.workers:
        if worker.effective_weight < LIMITED_WEIGHT:
            print_limit(worker.index, worker.effective_weight)
    print_underweighted({worker.index: worker.applied_weight for worker in status.workers})
    print_rejected_files(status.rejected_files)
    if status.settings:
        print("changed settings:", ", ".join(f"{k} = {v}" for k, v in status.settings.items()))
    print(describe_job(status))
    if wait := describe_wait(status):
        print(wait)
    for warning in list_membership_warnings(status):
        print(warning)


def print_quality(status: "JobStatus") -> None:
    from gradmesh.client.model_quality import check_quality
    from gradmesh.monitoring.quality import Quality

    if status.quality:
        names = Quality.__struct_fields__
        rows = [[item.site, *_format_fields(item, names)] for item in status.quality]
        print("\nquality on validation rows:")
        print_table([["site", *names], *rows])
        print()
        check_quality(status.quality)
    elif status.term and not status.has_validation_rows:
        print("quality: not measured, because the job has no training.validation_fraction")


def print_rejected_files(rejections: "Sequence[WorkerRejections]", indent: str = "") -> None:
    for item in rejections:
        print(
            f"{indent}rejected: worker {item.worker} does not train on {item.file_count} of its "
            "files; its events.jsonl has the causes"
        )
        for message in item.messages[:_MAX_LISTED_FILES]:
            print(f"{indent}  {message if message.isprintable() else ascii(message)}")


def print_underweighted(weights: Mapping[int, float | None], indent: str = "") -> None:
    from gradmesh.audit.weights import list_underweighted_workers

    if indexes := list_underweighted_workers(weights):
        names = ", ".join(f"{index} ({format_weight(weights[index])})" for index in indexes)
        print(f"{indent}underweighted: the model has too little of the data of workers {names}")


def print_audit(report: "AuditReport") -> None:
    from gradmesh.worker.events import UNVERIFIED_WEIGHTS_MESSAGE, describe_member_changes

    error = "unknown" if report.relative_error is None else f"{report.relative_error:.3g}"
    print(f"audit: {report.verdict}; relative error {error}")
    if weights := report.applied_weights.values():
        print(f"  applied weights: {min(weights):.3f} to {max(weights):.3f} of the objective's")
    if report.has_unverified_weights:
        print(f"  {UNVERIFIED_WEIGHTS_MESSAGE}")
    print_underweighted(report.applied_weights, indent="  ")
    for index in report.altered_sums:
        print(f"  altered: the sum of worker {index} differs from the logs of the workers in it")
    for index, signers in report.failed_checks.items():
        print(f"  failed check: worker {index} did not prove its sum to workers {signers}")
    if report.clipped_workers:
        print(f"  clipped: workers {list(report.clipped_workers)}")
    if report.missing_workers:
        print(f"  absent or with a wrong weight: workers {list(report.missing_workers)}")
    for description in describe_member_changes(report.added_workers, report.removed_workers):
        print(f"  {description}")
    for finding in report.findings:
        print(f"  worker {finding.worker} lost synced commits: {finding.message}")
    if report.findings:
        print("  unless such a disk was replaced, restored or corrupt, it does not honor fsync")
    for change in report.failed_changes:
        print(f"  {describe_failed_change(change)}")
    for violation in report.violations:
        print(f"  violation: {violation}")


def print_limit(index: int, effective_weight: float) -> None:
    print(
        f"limited: worker {index} has an effective weight of {effective_weight:.2f}, because its "
        "gradient, or a sum with it, was clipped; if its data is valid, run `gradmesh members "
        "allow`"
    )


def print_report(report: "JobReport") -> None:
    if report.stop_round is not None:
        print(
            f"early stopping: the validation loss stopped falling; ran {report.stop_round} rounds"
        )
    if report.best_round is not None:
        print(
            f"returned to the model that validated best, at schedule position {report.best_round}"
        )
    if report.extension_rounds:
        print(f"repeated {report.extension_rounds} rounds, for repairs of absences or for restores")
    for worker in report.restricted_workers:
        print_limit(worker.index, worker.effective_weight)
    print_missing_workers(report.missing_workers)
    print_audit(report.audit)
    print_rejected_files(report.rejected_files, indent="  ")


def print_missing_workers(indexes: Sequence[int]) -> None:
    if indexes:
        print(f"missing workers: {list(indexes)} do not have the objective's weight in the model")


def print_plan(plan: "JobPlan") -> None:
    manifest = plan.manifest
    if not plan.shards:
        rows = [[m.index, m.site, m.address or "no"] for m in manifest.members]
        print_table([["worker", "site", "listens"], *rows])
        return
    rows = [
        [m.index, m.site, m.address or ("yes" if m.is_dialable else "no"), s.row_count, s.path]
        for m, s in zip(manifest.members, plan.shards, strict=True)
    ]
    print_table([["worker", "site", "listens", "rows", "shard"], *rows])
    _print_columns(plan)
    print(f"positive rate: {manifest.encoding.positive_rate:.4g}")
    if plan.parameter_count:
        print(f"parameters: {plan.parameter_count}")


def _print_columns(plan: "JobPlan") -> None:
    encoding = plan.manifest.encoding
    column_names = {name for shard in plan.shards for name in shard.columns}
    groups = {
        "numeric": [feature.name for feature in encoding.numeric_features],
        "timestamps": [feature.name for feature in encoding.timestamp_features],
        "categorical": [feature.name for feature in encoding.categorical_features],
        "hashed (keys may share a bucket)": [
            f"{feature.name} ({feature.bucket_count:,} buckets)"
            for feature in encoding.categorical_features
            if feature.hashed_bucket_count > 1
        ],
        "unused (row identifiers or empty)": sorted(
            column_names.difference(encoding.get_column_names())
        ),
    }
    for title, names in groups.items():
        if names:
            print(f"{title}: {', '.join(names)}")
    if (identity := plan.manifest.row_identity) and plan.manifest.job.training.validation_fraction:
        fallback = "all feature values" if identity.uses_values else "the row number"
        print(f"validation rows are selected by: {identity.id_column or fallback}")


def print_layout(layout: "TreeLayout", worker_count: int) -> None:
    print(f"effective node count: {layout.effective_node_count:.1f} of {worker_count}, as planned")
    print(f"candidates: workers {format_indexes(layout.candidates)} take turns as the leader")
    print(f"quorum: any {layout.quorum_size} of the {worker_count} workers")
    print(
        f"trees: depth {layout.depth}; {layout.cross_site_vectors} vectors cross between sites in "
        "each round"
    )
    if link := layout.busiest_link:
        bound = "at most " if link.is_upper_bound else ""
        size = f", {bound}{link.byte_count / 1e6:,.3f} MB," if link.byte_count else ""
        print(
            f"busiest link: {link.vector_count} vectors{size} in each round from {link.source} to "
            f"{link.destination}"
        )
    for site, vector_count in layout.sites_without_aggregator.items():
        print(
            f"site {site} has no worker that its own workers can dial, so {vector_count} vectors "
            "cross its boundary in each round instead of 2; give it a dialable worker, and add "
            "the site to its own sites.dials"
        )
    if layout.critical_workers:
        indexes = format_indexes(layout.critical_workers)
        print(f"workers whose loss alone stops training: {indexes}")
    if layout.critical_sites:
        names = ", ".join(layout.critical_sites)
        print(f"sites whose loss alone stops training: {names}")
    if layout.tolerated_absences:
        scope = "" if layout.critical_sites else ", or any one site"
        print(f"training continues without any {layout.tolerated_absences} of the workers{scope}")
    if layout.capped_workers:
        print(
            f"workers that the defense may clip: {format_indexes(layout.capped_workers)}; their "
            "shards are tiny, unlike the others, or have very heavy rows. Merge tiny shards, cap "
            "the weights, or set influence.allowances for workers that you trust"
        )
    if layout.tolerated_attackers:
        print(
            f"tolerated attackers: {layout.tolerated_attackers}; each entry needs the signatures "
            f"of {layout.signature_count} roots"
        )
    else:
        print(
            "tolerated attackers: 0; the defense needs 20 workers and influence.enabled = true, "
            "and its bound needs every shard to have at most 5% of the weight"
        )


def print_applied_weights(weights: "AppliedWeights") -> None:
    values = weights.worker_weights.values()
    print(
        f"effective node count: {weights.effective_node_count:.1f} of {len(values)} "
        f"workers, in rounds {weights.first_round} to {weights.last_round}"
    )
    print(
        f"relative weights of the workers in those rounds: {min(values):.2f} to {max(values):.2f}"
    )


def get_exit_code(report: "JobReport") -> int:
    return _AUDIT_EXIT_CODES[report.audit.verdict] if report.has_consensus else 1


def exit_with_verdict(report: "AuditReport") -> None:
    raise typer.Exit(_AUDIT_EXIT_CODES[report.verdict])
