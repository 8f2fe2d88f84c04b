"""A small run of benchmarks/faults/process_chaos.py, on real processes."""

from benchmarks.faults.process_chaos import Workload, run_chaos


def test_real_workers_keep_the_promises_under_sigkill(tmp_path):
    outcome = run_chaos(
        tmp_path, Workload(worker_count=6, kill_count=30, pause_count=5, rounds=300)
    )
    assert outcome.failures == []
    assert outcome.figures["starts"] > 2 * 6
    assert outcome.figures["applied totals"] > 0
