"""The held-out loss of a simulated job on a tenth of the rows, with and without a warm start."""

import tempfile
from pathlib import Path

import pyarrow.parquet as pq

import gradmesh


def write_job(directory: Path, period: str, tables: str) -> Path:
    data = f'shards = "{period}-*.parquet"\nholdout = "holdout.parquet"'
    (job_path := directory / "job.toml").write_text(f"[data]\n{data}\n[model]\n{tables}\n")
    return job_path


def compare_starts(directory: Path, kind: str, seed: int) -> None:
    gradmesh.generate_dataset(directory, worker_count=3, row_count=300_000, seed=seed)
    for index, path in enumerate(sorted(directory.glob("shards/*"))):
        rows = pq.read_table(path)
        old_count = len(rows) * 9 // 10
        pq.write_table(rows[:old_count], directory / f"old-{index}.parquet")
        pq.write_table(rows[old_count:], directory / f"new-{index}.parquet")
    old_job = write_job(directory, "old", f'kind = "{kind}"\n[training]\nrounds = 300')
    reports = [gradmesh.train_job(old_job, directory / "run")]
    initial = 'initial = "run/model.safetensors"'
    short_job = f"{initial}\n[training]\nrounds = 100\nlearning_rate = 0.001"
    for table in (f'kind = "{kind}"', initial, short_job):
        reports.append(gradmesh.simulate_job(write_job(directory, "new", table)))
    old, cold, warm, short = (report.metrics.log_loss for report in reports if report.metrics)
    print(f"{kind}, seed {seed}: {old=:.5f} {cold=:.5f} {warm=:.5f} {short=:.5f}")


if __name__ == "__main__":
    for model_kind in ("logistic", "mlp"):
        for data_seed in range(3):
            with tempfile.TemporaryDirectory() as temporary_directory:
                compare_starts(Path(temporary_directory), model_kind, data_seed)
