"""Plays the days of docs/tutorial.md: it writes each day's files, and runs the daily export.

python examples/month.py write DAY     Write all files up to DAY.
python examples/month.py advance DAY   Do so day by day, while the job in kits/ trains.
python examples/month.py alerts        Exit with 0 if the validation loss of a site has risen.
python examples/month.py checkpoint DAY   Print the newest one that lacks later days' labels.
"""

import json
import math
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import typer
from safetensors import safe_open

import gradmesh

SHARD_COUNT = 3
DAY_ROW_COUNT = 4000
DAY_ROUND_COUNT = 60
START_TIME = datetime(2024, 1, 1, tzinfo=UTC)
BASELINE_PATH = Path("baseline.json")

app = typer.Typer()


def create_rows(day: int, seed: int, row_count: int = DAY_ROW_COUNT) -> pa.Table:
    """From day 8 to day 28, fraud moves from large amounts to new devices."""
    generator, drift = np.random.default_rng([day, seed]), np.clip((day - 8) / 20, 0, 1)
    amounts, device_ages = generator.normal(size=(2, row_count))
    merchants = generator.integers(20, size=row_count)
    logits = 1.5 * (1 - drift) * amounts - 1.5 * drift * device_ages + np.sin(merchants) - 4
    seconds = START_TIME.timestamp() + 86_400 * (day - 1 + np.arange(row_count) / row_count)
    columns = {
        "transaction_id": [f"t{seed}-{day}-{index}" for index in range(row_count)],
        "created_at": pa.array(seconds.astype(np.int64), pa.timestamp("s", "UTC")),
        "amount": np.exp(3.5 + 0.3 * amounts).round(2),
        "device_age_days": (400 + 80 * device_ages).round(1),
        "merchant": [f"m{index}" for index in merchants],
        "label": (generator.logistic(size=row_count) < logits).astype(np.int8),
    }
    return pa.table(columns)


def write_file(path: Path, table: pa.Table) -> None:
    """A worker skips a hidden file, so it never sees a partial one."""
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, temporary_path := path.with_name(".partial"))
    temporary_path.replace(path)


def write_day(day: int, *, has_bad_labels: bool = False) -> None:
    """The day's rows arrive without labels, together with the labels of the day before."""
    for index in range(SHARD_COUNT):
        labelled, new = create_rows(day - 1, index), create_rows(day, index)
        labels = labelled["label"].to_numpy()
        for file_day, table, column in (
            (day - 1, labelled, pa.array(1 - labels if has_bad_labels else labels)),
            (day, new, pa.nulls(len(new), pa.int8())),
        ):
            table = table.drop_columns("label").append_column("label", column)
            write_file(Path(f"shards/{index}/day-{file_day:02}.parquet"), table)
    write_file(Path("tomorrow.parquet"), create_rows(day + 1, SHARD_COUNT, 20_000))


def find_last_day() -> int:
    return max((int(path.stem[-2:]) for path in Path("shards/0").glob("day-*")), default=0)


def wait_until(is_reached: Callable[[], object]) -> None:
    while True:
        with suppress(gradmesh.GradmeshError):
            if is_reached():
                return
        time.sleep(0.1)


def has_read_day(day: int) -> bool:
    status = gradmesh.get_job_status("kits")
    max_age = datetime.now(UTC) - (START_TIME + timedelta(days=day - 0.5))
    ages = [worker.newest_row_age_seconds or math.inf for worker in status.workers]
    return max(ages) < max_age.total_seconds() and len(status.quality) == 2


def export_day(day: int) -> None:
    """Wait until the job has trained on the day's files for `DAY_ROUND_COUNT` rounds."""
    wait_until(lambda: has_read_day(day))
    first_round = max(worker.round or 0 for worker in gradmesh.get_job_status("kits").workers)
    wait_until(lambda: gradmesh.list_checkpoints("kits")[-1].round > first_round + DAY_ROUND_COUNT)
    Path("exports").mkdir(exist_ok=True)
    model = gradmesh.export_model("kits", path := f"exports/day-{day:02}.safetensors")
    metrics = gradmesh.evaluate_files(path, "tomorrow.parquet")
    print(
        f"day {day}: round {model.round}, audit {model.audit}, tomorrow's log loss "
        f"{metrics.log_loss:.4f} and ROC AUC {metrics.roc_auc:.3f}"
    )


def print_alerts() -> bool:
    """This is the rule GradmeshLossRising of prometheus_alerts.yml, without its delays."""
    baselines, is_firing = json.loads(BASELINE_PATH.read_text()), False
    for item in gradmesh.get_job_status("kits").quality:
        ratio = item.log_loss / baselines.get(item.site, math.inf)
        if ratio - 3 / math.sqrt(max(1, item.row_count * item.positive_rate)) > 1.1:
            print(f"GradmeshLossRising: site {item.site} has {ratio:.1f} times yesterday's loss")
            is_firing = True
    return is_firing


@app.command("write")
def write_days(last_day: int) -> None:
    for day in range(min(max(find_last_day(), 1) + 1, last_day), last_day + 1):
        write_day(day)


@app.command("advance")
def advance_days(last_day: int, bad_labels: bool = False) -> None:
    wait_until(lambda: has_read_day(find_last_day()))
    for day in range(find_last_day() + 1, last_day + 1):
        qualities = gradmesh.get_job_status("kits").quality
        BASELINE_PATH.write_text(json.dumps({item.site: item.log_loss for item in qualities}))
        write_day(day, has_bad_labels=bad_labels)
        export_day(day)
        print_alerts()


@app.command("alerts")
def check_alerts() -> None:
    raise typer.Exit(not print_alerts())


@app.command("checkpoint")
def print_checkpoint(day: int) -> None:
    with safe_open(f"exports/day-{day:02}.safetensors", "numpy") as file:
        export_round = int(file.metadata()["round"])
    checkpoints = gradmesh.list_checkpoints("kits")
    print(max(c.round for c in checkpoints if c.round <= export_round and not c.is_discarded))


if __name__ == "__main__":
    app()
