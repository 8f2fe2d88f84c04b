import json
import signal

from gradmesh.cli import watch
from gradmesh.client.status import JobStatus, WorkerSummary
from gradmesh.errors import GradmeshError
from tests.workspace import ENDLESS_ROUNDS, HOLD_SECONDS, TRAIN


def create_status(*states):
    workers = [
        WorkerSummary(index=index, round=index, state=state, site=f"[b]{index % 2}", loss=0.5)
        for index, state in enumerate(states)
    ]
    return JobStatus(job_id="a", total_rounds=9, quorum_size=2, audit="passed", workers=workers)


def test_a_large_job_fits_the_terminal_with_its_problems_first(capsys):
    status = create_status(*["training"] * 999, "unreachable")
    status.workers[500].effective_weight = 0.4
    status.workers[700].applied_weight = 0.5
    watch.print_overview(status, line_count=24)
    lines = [" ".join(line.split()) for line in capsys.readouterr().out.splitlines()]
    assert len(lines) == 23
    assert lines[3] == "[b]0 498 0.50000 498 training, 1 limited, 1 underweighted"
    assert lines[7:10] == [
        "500 [b]0 limited (weight 0.40) 500 0.50000 -",
        "700 [b]0 underweighted 700 0.50000 0.500",
        "999 [b]1 unreachable 999 0.50000 -",
    ]
    assert lines[-1] == "and 985 more workers"


def test_watching_outlasts_an_outage_and_ends_with_the_job(monkeypatch, capsys):
    states = [
        ("finished", "training"),
        None,
        ("stopped", "recovering"),
        ("finished", "unreachable"),
    ]

    def get_job_status(path):
        if (current := states.pop(0)) is None:
            raise GradmeshError("no worker answered")
        return create_status(*current)

    monkeypatch.setattr(watch, "get_job_status", get_job_status)
    watch.watch_status(None, 0, is_json=True)
    output = capsys.readouterr()
    assert len(output.out.splitlines()) == 3
    assert "no worker answered" in output.err


def test_watch_follows_a_run_until_it_stops(workspace):
    workspace.create_weight_job([2, 2], ENDLESS_ROUNDS)
    workspace.set_step_seconds(HOLD_SECONDS)
    assert "not a run" in workspace.run("status", "run", "--watch", exit_code=2)
    launcher = workspace.start(*TRAIN)
    workspace.wait_for_round(1)
    interrupted = workspace.start("status", "run", "--watch")
    watcher = workspace.start("status", "run", "--watch", "--interval", 0.1, "--json")
    first_round = json.loads(watcher.stdout.readline())["workers"][0]["round"]
    while json.loads(watcher.stdout.readline())["workers"][0]["round"] == first_round:
        pass
    assert "job" in interrupted.stdout.readline()
    interrupted.send_signal(signal.SIGINT)
    workspace.finish(interrupted)
    workspace.run("stop", "run")
    workspace.finish(launcher, exit_code=1)
    last_status = json.loads(workspace.finish(watcher).splitlines()[-1])
    assert {worker["state"] for worker in last_status["workers"]} == {"stopped"}
