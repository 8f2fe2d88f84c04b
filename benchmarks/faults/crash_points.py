"""A recorded worker that suspends itself at a chosen point of the protocol.

An empty file `armed/POINT` selects a point. The first worker to reach it renames the file into
`reached/`, and stays suspended until the campaign kills or resumes it, or its machine loses power.
"""

import signal
import time
from contextlib import suppress
from unittest.mock import patch

from benchmarks.faults.private_features import get_shard_path
from gradmesh.protocol.messages import decode_message
from gradmesh.provisioning.kit import load_kit
from gradmesh.storage.disk import DirectoryDisk
from gradmesh.verification.history.events import CompletionSent, Sync, VersionSent, Write
from gradmesh.verification.history.files import HistoryFile
from gradmesh.verification.history.recorder import Recorder
from gradmesh.worker.job_worker import run_worker

CALIBRATION_POSITIONS = {4, 12, *range(32, 1000, 32)}


def list_commit_points(*record_kinds):
    stages = ("before_write", "before_sync", "after_sync")
    return [f"{kind}.{stage}" for kind in record_kinds for stage in stages]


def list_send_points(*message_kinds):
    return [f"{kind}.{stage}" for kind in message_kinds for stage in ("before_send", "after_send")]


TREE_POINTS = [*list_send_points("aggregator"), "relay.before_send"]
ROUND_POINTS = list_commit_points("push", "version", "first_version", "handover", "term")
END_POINTS = [
    *list_commit_points("last_push", "last_version", "proposal", "acknowledgement", "final"),
    "completion.before_send",
]
DEFENSE_TREE_POINTS = list_send_points("spot_check_request", "spot_check_inputs")
DEFENSE_ROUND_POINTS = list_send_points(
    "copy", "decision", "signature", "first_signature", "calibration"
)
DEFENSE_END_POINTS = list_send_points("last_decision", "last_signature", "proposal_signature")


def arm_point(directory, point):
    for name in ("armed", "reached"):
        (directory / name).mkdir(parents=True, exist_ok=True)
    (directory / "armed" / point).touch()


def list_reached_points(directory):
    """Return the point and the worker index of each suspension, oldest first."""
    names = sorted(path.name.split("-") for path in directory.glob("reached/*"))
    return [(point, int(index)) for _, point, index in names]


def get_position(decision):
    return decision.parent.progress.position if decision else None


class CrashPointRecorder(Recorder):
    def __init__(self, index, history_directory, point_directory, rounds):
        super().__init__(index, self.handle_event)
        self.history_file = HistoryFile(history_directory, index)
        self.point_directory = point_directory
        self.rounds = rounds
        self.term = None
        self.led_term = None
        self.record_kinds = []
        self.sent_kinds = set()
        self.decision = None

    def observe_send(self, peer, payload):
        super().observe_send(peer, payload)
        for kind in self.classify_message(decode_message(bytes(payload))):
            self.sent_kinds.add(kind)
            self.reach_point(f"{kind}.before_send")

    def observe_receive(self, peer, payload):
        """The loop has sent its earlier messages by the time that it reads the next one."""
        while self.sent_kinds:
            self.reach_point(f"{self.sent_kinds.pop()}.after_send")
        super().observe_receive(peer, payload)
        self.decision = decode_message(payload).decision or self.decision

    def classify_message(self, message):
        signed = message.receipt and message.receipt.signature and self.decision
        kinds = {
            "aggregator": message.push and len(message.push.entries) > 1,
            "spot_check_request": message.input_request,
            "spot_check_inputs": message.inputs,
            "copy": message.copies,
            "decision": message.decision,
            "calibration": get_position(message.decision) in CALIBRATION_POSITIONS,
            "last_decision": get_position(message.decision) == self.rounds - 1,
            "signature": signed,
            "first_signature": signed and signed.parent.term != signed.term,
            "last_signature": get_position(signed) == self.rounds - 1,
            "proposal_signature": get_position(signed) == self.rounds,
        }
        return [kind for kind, applies in kinds.items() if applies]

    def handle_event(self, event):
        self.history_file.append_event(event)
        match event:
            case Write():
                self.record_kinds = self.classify_record(event)
                self.reach_commit_stage("before_write")
            case Sync():
                self.reach_commit_stage("after_sync")
            case VersionSent() if event.version.header.term != self.led_term:
                self.reach_point("relay.before_send")
            case CompletionSent():
                self.reach_point("completion.before_send")

    def classify_record(self, write):
        kinds = {
            "push": write.totals,
            "last_push": write.totals and write.round >= self.rounds - 1,
            "term": self.term not in (None, write.term),
            "final": write.final,
        }
        self.term = write.term
        header = write.version and write.version.header
        if header and write.root_input and write.root_input.parent == header.parent:
            self.led_term = header.term
            kinds["version"], kinds["handover"] = True, header.next_term
            kinds["first_version"] = header.parent[0] != header.term
            kinds["last_version"] = header.progress.position == self.rounds
        elif header and header.is_proposal and not write.final:
            kinds["proposal" if header.term == self.led_term else "acknowledgement"] = True
        return [kind for kind, applies in kinds.items() if applies]

    def reach_commit_stage(self, stage):
        for kind in self.record_kinds:
            self.reach_point(f"{kind}.{stage}")

    def reach_point(self, point):
        with suppress(FileNotFoundError):
            name = f"{time.time_ns()}-{point}-{self._index}"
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
