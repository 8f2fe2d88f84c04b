"""A recorded worker that suspends itself at a chosen point of the protocol.

An empty file `armed/POINT` selects a point. The first worker to reach it renames the file into
`reached/`, and stays suspended until the campaign kills or resumes it, or its machine loses power.
"""

import signal
import time
from contextlib import suppress
from unittest.mock import patch

from benchmarks.faults.packets import list_headers, list_messages
from benchmarks.faults.private_features import get_shard_path
from gradmesh.protocol import decode_record
from gradmesh.protocol.wire.messages import (
    Endorsement,
    PeerState,
    Proposal,
    ProposalInput,
    Submission,
)
from gradmesh.provisioning.kit import load_kit
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.verification.history.recorder import FileRecorder
from gradmesh.worker.job_worker import run_worker


def list_commit_points(*record_kinds):
    stages = ("before_write", "before_sync", "after_sync")
    return [f"{kind}.{stage}" for kind in record_kinds for stage in stages]


def list_send_points(*message_kinds):
    return [f"{kind}.{stage}" for kind in message_kinds for stage in ("before_send", "after_send")]


TREE_POINTS = [*list_send_points("aggregator"), "relay.before_send"]
ROUND_POINTS = list_commit_points("push", "entry", "first_entry", "handover", "term", "base")
END_POINTS = [
    *list_commit_points("last_push", "no_op", "certification", "commit"),
    "checkpoint.before_write",
    "completion.before_send",
]
DEFENSE_TREE_POINTS = list_send_points("proposal_input")
DEFENSE_ROUND_POINTS = list_send_points("proposal", "endorsement")
DEFENSE_END_POINTS = list_send_points("no_op_proposal")


def arm_point(directory, point):
    for name in ("armed", "reached"):
        (directory / name).mkdir(parents=True, exist_ok=True)
    (directory / "armed" / point).touch()


def list_reached_points(directory):
    """Return the point and the worker index of each suspension, oldest first."""
    names = sorted(path.name.split("-") for path in directory.glob("reached/*"))
    return [(point, int(index)) for _, point, index in names]


def classify_packet(payload):
    proposals = list_messages(payload, Proposal)
    kinds = {
        "aggregator": any(len(m.push.envelopes) > 1 for m in list_messages(payload, Submission)),
        "completion": any(any(state.finished) for state in list_messages(payload, PeerState)),
        "proposal_input": list_messages(payload, ProposalInput),
        "proposal": proposals,
        "no_op_proposal": any(not message.header.header.round_sum for message in proposals),
        "endorsement": list_messages(payload, Endorsement),
    }
    return [kind for kind, applies in kinds.items() if applies]


class CrashPointRecorder(FileRecorder):
    def __init__(self, index, history_directory, point_directory, rounds):
        super().__init__(history_directory, index)
        self.index, self.point_directory, self.rounds = index, point_directory, rounds
        self.hard_state = self.led_term = None
        self.record_kinds = []
        self.sent_kinds = set()

    def observe_send(self, peer, payload):
        super().observe_send(peer, payload)
        for kind in classify_packet(payload):
            self.sent_kinds.add(kind)
            self.reach_point(f"{kind}.before_send")
        if any(header.term != self.led_term for header in list_headers(payload)):
            self.reach_point("relay.before_send")

    def observe_receive(self, peer, payload):
        """The loop has sent its earlier packets by the time that it reads the next one."""
        while self.sent_kinds:
            self.reach_point(f"{self.sent_kinds.pop()}.after_send")
        super().observe_receive(peer, payload)

    def observe_write(self, location, record):
        super().observe_write(location, record)
        self.record_kinds = self.classify_record(decode_record(bytes(record)))
        self.reach_commit_stage("before_write")

    def observe_sync(self):
        super().observe_sync()
        self.reach_commit_stage("after_sync")
        self.record_kinds = []

    def observe_checkpoint(self, digest, parts):
        super().observe_checkpoint(digest, parts)
        self.reach_point("checkpoint.before_write")

    def classify_record(self, record):
        old, new = self.hard_state, record.hard_state
        self.hard_state = new or old
        kinds = {
            "push": record.contributions,
            "last_push": any(c.total.model_number >= self.rounds - 1 for c in record.contributions),
            "term": old and new and old.certificate != new.certificate,
            "base": old and new and old.base != new.base,
        }
        if record.entries:
            header = record.entries[-1].header
            kinds["no_op"] = not header.round_sum
            kinds["certification"] = header.certified
            kinds["commit"] = not (header.round_sum or header.certified)
            if record.round_input and record.round_input.parent == header.parent:
                self.led_term = header.term
                kinds["entry"], kinds["handover"] = True, header.next_term
                kinds["first_entry"] = header.is_first_of_term
        return [kind for kind, applies in kinds.items() if applies]

    def reach_commit_stage(self, stage):
        for kind in self.record_kinds:
            self.reach_point(f"{kind}.{stage}")

    def reach_point(self, point):
        with suppress(FileNotFoundError):
            name = f"{time.time_ns()}-{point}-{self.index}"
            (self.point_directory / "armed" / point).rename(self.point_directory / "reached" / name)
            # A signal to the process could let this thread pass the point before it stops.
            signal.raise_signal(signal.SIGSTOP)


def run_recorded_worker(job_directory, index, state_directory, history_directory, point_directory):
    kit = load_kit(job_directory / "kits" / f"worker-{index}")
    rounds = kit.manifest.job.training.rounds
    recorder = CrashPointRecorder(index, history_directory, point_directory, rounds)
    sync_file = DirectoryDisk.sync

    def sync_after_crash_point(disk, name):
        recorder.reach_commit_stage("before_sync")
        sync_file(disk, name)

    with patch.object(DirectoryDisk, "sync", sync_after_crash_point):
        shard_path = get_shard_path(job_directory, index)
        run_worker(kit, shard_path, state_directory, create_observer=lambda _: recorder)
