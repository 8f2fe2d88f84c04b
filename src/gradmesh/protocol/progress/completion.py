"""The end of a job: each worker reads the final model, and stays until the others have it too."""

import math
from functools import partial

from gradmesh.arrays import FloatVector
from gradmesh.protocol.consensus.roster import Roster
from gradmesh.protocol.overlay.checkpoints import CheckpointFiles
from gradmesh.protocol.overlay.links import LinkTable
from gradmesh.protocol.overlay.notices import NoticeBoard
from gradmesh.protocol.progress.job_log import JobLog
from gradmesh.protocol.wire.actions import ActionSink, Compute
from gradmesh.protocol.wire.checkpoints import read_checkpoint
from gradmesh.protocol.wire.entries import CheckpointId
from gradmesh.protocol.wire.learning import LearnerState
from gradmesh.protocol.wire.records import Store
from gradmesh.protocol.wire.settings import NetworkConfig

# `status --watch` and `members` must be able to see that the job has finished.
_MIN_LINGER_TIMEOUTS = 1.5


class Completion:
    """`finished_mask` is not signed. So the workers of a defended job also sign notices."""

    def __init__(
        self,
        job_log: JobLog,
        store: Store,
        files: CheckpointFiles,
        notices: NoticeBoard,
        network: NetworkConfig,
        emit: ActionSink,
    ) -> None:
        self._job_log = job_log
        self._store = store
        self._files = files
        self._notices = notices
        self.network = network
        self._emit = emit
        self._read_checkpoint: CheckpointId | None = None
        self._finished_at = math.inf
        self.final_model: FloatVector | None = None
        self.finished_mask = 0

    def discard_result(self) -> None:
        """Call it when an amendment adds rounds."""
        self.final_model = self._read_checkpoint = None
        self.finished_mask = 0
        if self._notices.own_kind == "finished":
            self._notices.announce_state("restarted")

    def read_result(self) -> None:
        """Call it once the committed plan is final, and the learner has followed it or hangs."""
        job_log = self._job_log
        checkpoint = job_log.committed_state.plan.list_certified_checkpoints()[-1]
        is_synced = job_log.committer.request_sync() == job_log.committer.synced_count
        if is_synced and checkpoint.digest in self._files.digests and not self._read_checkpoint:
            self._read_checkpoint = checkpoint
            read, finish = partial(self._read_model, checkpoint), self._finish_read
            self._emit(Compute("files", read, partial(finish, checkpoint)))

    def read_final_state(self) -> LearnerState:
        checkpoint = self._job_log.committed_state.plan.list_certified_checkpoints()[-1]
        return read_checkpoint(self._store, checkpoint).learner_state

    def may_exit(self, roster: Roster, links: LinkTable, now: float) -> bool:
        min_seconds = _MIN_LINGER_TIMEOUTS * self.network.liveness_timeout_seconds
        min_seconds = min(min_seconds, self.network.linger_seconds)
        if self.final_model is None or now < self._finished_at + min_seconds:
            return False
        if roster.is_defended:
            self._notices.announce_state("finished")
        served_at = max(self._files.served_at.values(), default=-math.inf)
        if now >= self._finished_at + self.network.linger_seconds:
            return now >= served_at + self.network.liveness_timeout_seconds
        signed_mask = self._notices.find_workers("finished")
        finished_mask = signed_mask if roster.is_defended else self.finished_mask
        return not roster.mask & ~finished_mask and all(
            link.is_acknowledged and link.is_finished for link in links.live_links
        )

    def _read_model(self, checkpoint: CheckpointId) -> FloatVector | None:
        try:
            return read_checkpoint(self._store, checkpoint).learner_state.parameters
        except LookupError:
            return None

    def _finish_read(self, checkpoint: CheckpointId, model: FloatVector | None, now: float) -> None:
        if checkpoint != self._read_checkpoint:
            return
        if model is None:
            self._read_checkpoint = None
            self._files.delete_damaged_checkpoint(checkpoint.digest)
        else:
            self.final_model, self._finished_at = model, now
            self.finished_mask |= 1 << self._job_log.owner.index
