"""Prints where the rounds of a recorded job spend their time, as Markdown tables.

    python -m benchmarks.performance.round_phases DIRECTORY [--first N] [--last N]

`benchmarks.performance.trace` writes DIRECTORY. A round begins when the leader has the previous
entry. The machines' clocks must agree, and an offset counts as a transfer's time.
"""

import argparse
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.performance.trace import Call, Event, Head, Transfer

STEP, GRADIENT, SUM, TOTAL = "apply_step", "compute_contribution", "compute_sum", "create_entry"
CALL_KINDS = {"commits": "On disk", "files": "On disk", "vectors": "Verifying and summing"}


@dataclass
class WorkerRound:
    """One worker's events from an entry until the next."""

    head: Head
    events: list = field(default_factory=list)

    def list_calls(self, name):
        return [item for item in self.events if isinstance(item, Call) and item.name == name]

    def list_pushes(self, is_sent):
        transfers = (item for item in self.events if isinstance(item, Transfer))
        return [item for item in transfers if (item.name, item.is_sent) == ("Submission", is_sent)]


def get_end(call):
    return call.time + call.queued_ms + call.duration_ms


def find_latest(events, time):
    return max((item for item in events if item.time <= time), key=lambda i: i.time, default=None)


def load_rounds(directory):
    """Return each worker's round, by the index of the entry that begins it."""
    rounds, decoder = defaultdict(dict), msgspec.json.Decoder(Event)
    for path in directory.glob("*.jsonl"):
        current, index = None, int(path.stem)
        events = decoder.decode_lines(path.read_bytes())
        for event in sorted(events, key=lambda item: (item.time, not isinstance(item, Head))):
            if isinstance(event, Head):
                current = rounds[event.index].setdefault(index, WorkerRound(event))
            elif current:
                current.events.append(event)
    return rounds


def find_leader(workers):
    """Return the worker that closed the round, or None if it needed no gradients."""
    closers = (i for i, item in workers.items() if item.list_calls(TOTAL))
    return next((i for i in closers if workers[i].list_calls(GRADIENT)), None)


def trace_critical_path(workers, leader, start, end):
    """Follow the last push of each level from the leader down. Return its leaf and durations."""
    total = workers[leader].list_calls(TOTAL)[-1]
    durations = defaultdict(int, {"The total": get_end(total) - total.time})
    durations["The certificate"] = end - get_end(total)
    index, time = leader, total.time
    while True:
        worker = workers[index]
        if call := find_latest(worker.list_calls(SUM), time):
            durations["Sums"] += time - call.time
            time = call.time
        gradients = [call for call in worker.list_calls(GRADIENT) if get_end(call) <= time]
        push = find_latest(worker.list_pushes(is_sent=False), time)
        sender = workers.get(push.peer) if push else None
        sent = [
            item
            for item in (sender.list_pushes(is_sent=True) if sender else ())
            if (item.peer, item.vote_count) == (index, push.vote_count)
        ]
        if not sent or (gradients and get_end(gradients[-1]) > push.time):
            break
        sent_at = (find_latest(sent, push.time) or sent[0]).time
        durations["Verification and deadlines"] += time - push.time
        durations["Pushes in transit"] += push.time - sent_at
        index, time = push.peer, sent_at
    steps = worker.list_calls(STEP)
    step_end = min(time, get_end(steps[0]) if steps else worker.head.time)
    gradient_end = max(step_end, get_end(gradients[-1])) if gradients else time
    durations["The pull"] = worker.head.time - start
    durations["The step"] = step_end - worker.head.time
    durations["The gradient"] = gradient_end - step_end
    durations["The sync"] = time - gradient_end
    return index, durations


def measure_milestones(workers, start):
    times = defaultdict(list)
    for worker in workers.values():
        times["Has the entry"].append(worker.head.time)
        for label, name in ("Has applied it", STEP), ("Has a gradient", GRADIENT):
            times[label] += map(get_end, worker.list_calls(name)[:1])
        label = "Has sent a sum" if worker.list_calls(SUM) else "A leaf has pushed"
        times[label] += [item.time for item in worker.list_pushes(is_sent=True)[:1]]
    return {k: np.percentile(v, [50, 90, 100]) - start for k, v in times.items() if v}


def measure_activities(workers, next_workers):
    """Return the mean milliseconds of a worker. Its threads overlap, so they do not add up."""
    totals = defaultdict(float)
    indexes = [
        index
        for index in workers.keys() & next_workers.keys()
        if next_workers[index].head.process_cpu_ms >= workers[index].head.process_cpu_ms
    ]
    for index in indexes:
        head, next_head = workers[index].head, next_workers[index].head
        calls = [item for item in workers[index].events if isinstance(item, Call)]
        for call in calls:
            totals[CALL_KINDS.get(call.queue, f"Learner: `{call.name}`")] += call.duration_ms
        totals["CPU of the event loop, with TLS"] += next_head.loop_cpu_ms - head.loop_cpu_ms
        totals["CPU of the process"] += next_head.process_cpu_ms - head.process_cpu_ms
        for push in workers[index].list_pushes(is_sent=True)[:1]:
            totals["Waiting for the entry, after its push"] += next_head.time - push.time
    return {label: total / len(indexes) for label, total in totals.items()}


def print_table(header, rows):
    print("", "| " + " | ".join(header) + " |", "|---" * len(header) + "|", sep="\n")
    for label, values in rows.items():
        print(f"| {label} | " + " | ".join(f"{value:,.0f}" for value in values) + " |")


def collect_values(tables):
    return {label: [t.get(label, 0) for t in tables] for table in tables for label in table}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--first", type=int, default=2, help="an entry's index")
    parser.add_argument("--last", type=int, default=2**62)
    arguments = parser.parse_args()
    rounds = load_rounds(arguments.directory)
    leaders = {index: find_leader(workers) for index, workers in rounds.items()}
    durations, milestones, paths, activities = [], [], [], []
    for index in sorted(i for i in rounds if arguments.first <= i <= arguments.last):
        previous, leader = leaders.get(index - 1), leaders[index]
        if previous in rounds[index] and leader in rounds.get(index + 1, ()):
            start, end = rounds[index][previous].head.time, rounds[index + 1][leader].head.time
            durations.append(end - start)
            milestones.append(measure_milestones(rounds[index], start))
            paths.append(trace_critical_path(rounds[index], leader, start, end)[1])
            activities.append(measure_activities(rounds[index], rounds[index + 1]))
    summary = {f"{len(durations)} rounds": np.percentile(durations, [50, 90, 99, 100])}
    print_table(["Milliseconds", "Median", "90%", "99%", "Slowest"], summary)
    labels = dict.fromkeys(label for table in milestones for label in table)
    medians = {k: np.median([t[k] for t in milestones if k in t], axis=0) for k in labels}
    print_table(["In the median round", "Half of the workers", "90%", "The last"], medians)
    rows = {k: (np.median(v), np.mean(v)) for k, v in collect_values(paths).items()}
    print_table(["On the path that closes a round", "Median", "Mean"], rows)
    rows = {label: [np.mean(values)] for label, values in collect_values(activities).items()}
    print_table(["A worker in a round", "Mean"], rows)


if __name__ == "__main__":
    main()
