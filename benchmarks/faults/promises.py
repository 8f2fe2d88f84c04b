"""Records what clients get from a job, and checks a finished job against its promises.

A job's directory has `kits/`, `shards/`, `states/INDEX/`, `histories/` and `client.jsonl`.
"""

import json
from collections import Counter
from contextlib import suppress

import gradmesh
from benchmarks.faults.private_features import compute_model_weights
from gradmesh.audit.replay import audit_durable_states
from gradmesh.client.states import read_durable_state
from gradmesh.provisioning.kit import read_manifest, read_membership
from gradmesh.verification.history import check_history

WEIGHT_TOLERANCE = 0.02
MAX_PRINTED_VIOLATIONS = 5
# No worker of these jobs is an attacker, so each of these events is a false alarm or a crash.
FORBIDDEN_EVENTS = {"refused_version", "invalid_message", "failed_check", "audit_alarm", "error"}


def record_client_answers(kits_directory, record_path):
    """Ask each worker, then `status` and `audit`. Return the highest round of the workers."""
    statuses = [answer.status for answer in gradmesh.check_kit(kits_directory).answers]
    record = {
        "worker_rounds": {s.index: s.round for s in statuses if s.round is not None},
        "status_rounds": {},
        "verdicts": [status.audit.verdict for status in statuses],
        "findings": [[f.worker, f.kind] for status in statuses for f in status.findings],
    }
    with suppress(gradmesh.GradmeshError):
        workers = gradmesh.get_job_status(kits_directory).workers
        record["status_rounds"] = {w.index: w.round for w in workers if w.round is not None}
        record["verdicts"].append(gradmesh.audit_job(kits_directory, 0).verdict)
    with record_path.open("a") as file:
        print(json.dumps(record), file=file)
    return max(record["worker_rounds"].values(), default=0)


def check_client_answers(record_path, damaged_disks, counts):
    """A worker's own round is also compared with what `status` has reported for it before."""
    highest_rounds = {"worker_rounds": Counter(), "status_rounds": Counter()}
    for record in map(json.loads, record_path.read_text().splitlines()):
        for source, highest in highest_rounds.items():
            for index, round_number in record[source].items():
                counts["client rounds"] += 1
                previous = max(highest[index], highest_rounds["status_rounds"][index])
                if round_number < previous:
                    yield f"{source}: worker {index} has round {round_number} after {previous}"
                highest[index] = round_number
        counts["client verdicts"] += len(record["verdicts"])
        if "failed" in record["verdicts"]:
            yield "a client got the audit verdict 'failed'"
        for index, kind in record["findings"]:
            if kind != "lost_commits" or index not in damaged_disks:
                yield f"worker {index} reported the finding {kind}"


def check_event_logs(directory):
    for path in sorted(directory.glob("states/*/events.jsonl*")):
        # A power loss after the worker's exit can tear the last line.
        for event in map(json.loads, path.read_text().split("\n")[:-1]):
            is_named = event["event"] == "finished" and event["level"] != "info"
            if is_named or event["event"] in FORBIDDEN_EVENTS:
                yield f"a worker logged {event['event']}: {event['message']}"


def audit_disks(directory):
    """No worker may run during this call."""
    membership = read_membership(directory / "kits", ())
    states = {i: read_durable_state(directory / "states" / str(i)) for i in membership.members}
    return audit_durable_states({i: state for i, state in states.items() if state}, membership)


def check_finished_job(directory, damaged_disks=()):
    """Return the violations, the counts of checked items, and the largest error of a weight."""
    history = check_history(
        [directory / "histories"], damaged_disks=damaged_disks, expect_final=True
    )
    violations, counts = list(map(str, history.violations)), history.counts
    violations += check_client_answers(directory / "client.jsonl", damaged_disks, counts)
    violations += check_event_logs(directory)
    audit = audit_disks(directory)
    # A damaged disk may have lost the total that the replay of the last round needs.
    if not audit.passed or (audit.relative_error != 0 and not damaged_disks):
        violations.append(f"the offline audit gave {audit}")
    indexes = range(len(read_manifest(directory / "kits").members))
    paths = [directory / "states" / str(index) / "model.safetensors" for index in indexes]
    if absent := [index for index in indexes if not paths[index].exists()]:
        return [*violations, f"workers {absent} have no model file"], counts, 0.0
    if len({path.read_bytes() for path in paths}) > 1:
        violations.append("the model files differ")
    weights = compute_model_weights(directory, paths[0])
    if not (weight_error := float(abs(weights - 1).max())) <= WEIGHT_TOLERANCE:
        violations.append(f"the model has the weights {weights.round(3).tolist()}")
    return list(dict.fromkeys(violations)), counts, weight_error


class CampaignSummary:
    def __init__(self):
        self.counts = Counter()
        self.max_weight_error = 0.0

    def add_job(self, name, violations, counts, weight_error):
        """Print the job's result, and return whether it has passed."""
        self.counts.update(counts)
        self.counts.update({"jobs": 1, "failed jobs": int(bool(violations))})
        self.max_weight_error = max(self.max_weight_error, weight_error)
        outcome = f"{len(violations)} violations" if violations else "passed"
        figures = f"{counts['starts']} starts, {counts['entries']} entries"
        print(f"{name}: {outcome}; {figures}, weight error {weight_error:.3%}", flush=True)
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"  {violation}", flush=True)
        return not violations

    def print_totals(self):
        """Return the exit code."""
        for name, count in sorted(self.counts.items()):
            print(f"{name}: {count}")
        print(f"largest weight error: {self.max_weight_error:.3%}")
        return int(self.counts["failed jobs"] > 0 or not self.counts["jobs"])
