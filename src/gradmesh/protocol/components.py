"""The parts of a node that outlast a term. Each owns its state."""

from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.protocol.consensus.certificates import Verifier
from gradmesh.protocol.consensus.members import Membership
from gradmesh.protocol.consensus.quorums import is_result_confirmed
from gradmesh.protocol.consensus.roster import Rosters
from gradmesh.protocol.consensus.terms import Election
from gradmesh.protocol.outbox import Outbox
from gradmesh.protocol.overlay.checkpoints import CheckpointFiles
from gradmesh.protocol.overlay.copies import VectorExchange
from gradmesh.protocol.overlay.discovery import Discovery
from gradmesh.protocol.overlay.downloads import CheckpointDownloader
from gradmesh.protocol.overlay.gossip import Gossip
from gradmesh.protocol.overlay.links import LinkTable
from gradmesh.protocol.overlay.notices import NoticeBoard
from gradmesh.protocol.overlay.rejoining import CatchUpMonitor, NewestHeader, RejoinRequest
from gradmesh.protocol.overlay.replication import Replicator
from gradmesh.protocol.overlay.stripes import StripeExchange
from gradmesh.protocol.overlay.timeouts import Timeouts
from gradmesh.protocol.overlay.wait_requests import WaitRequests
from gradmesh.protocol.progress.completion import Completion
from gradmesh.protocol.progress.job_log import JobLog
from gradmesh.protocol.progress.job_state import JobState
from gradmesh.protocol.progress.replica import Replica
from gradmesh.protocol.progress.steering import is_job_over
from gradmesh.protocol.progress.stored_state import StoredState
from gradmesh.protocol.progress.training import Training
from gradmesh.protocol.progress.voter import Voter
from gradmesh.protocol.reduce.checks import SumChecker
from gradmesh.protocol.reduce.contributor import Contributor
from gradmesh.protocol.waiting import WaitReport
from gradmesh.protocol.wire import messages
from gradmesh.protocol.wire.actions import Action
from gradmesh.protocol.wire.learning import Learner
from gradmesh.protocol.wire.records import LogCondition, Store
from gradmesh.protocol.wire.settings import ProtocolSettings
from gradmesh.protocol.wire.signatures import Signer


class Components:
    """`Node` describes the arguments. The parts append their actions with `emit`."""

    def __init__(
        self,
        settings: ProtocolSettings,
        membership: Membership,
        state: StoredState,
        store: Store,
        learner: Learner,
        signer: Signer,
        condition: LogCondition,
        incarnation: int,
    ) -> None:
        self.index = index = state.hard_state.owner.index
        self._initial_settings, self.membership = settings, membership
        self.settings = settings.apply_overrides(membership.overrides)
        network = self.settings.network
        self._actions: list[Action] = []
        emit = self.emit = self._actions.append
        rosters = Rosters(membership, settings.seed, is_defended=settings.influence.enabled)
        self.verifier = verifier = Verifier(rosters, signer)
        self.job_log = job_log = JobLog(settings, membership, state, store, emit)
        self.log, self.committer = job_log.log, job_log.committer
        self.links = links = LinkTable(incarnation, network.link_timeout_seconds)
        max_bytes = messages.compute_max_packet_bytes(job_log.owner.parameter_count)
        stripes = StripeExchange(links, max_bytes, incarnation)
        self.vectors = vectors = VectorExchange(links, self.log.head, stripes)
        self.files = files = CheckpointFiles(store, links, emit)
        self.downloader = CheckpointDownloader(store, links, files, emit)
        self.read_stripe = files.read_stripe
        self.replica = Replica(job_log, learner, store, files, emit)
        self.contributor = Contributor(settings, index, learner, self.replica.find_reference)
        loss = state.contributions[-1].total.loss if state.contributions else 0.0
        self.voter = Voter(job_log, condition, incarnation, membership.version, loss)
        self.discovery = Discovery(index, membership, links)
        self.notices = NoticeBoard(index, signer)
        self.wait_requests = WaitRequests(self.notices)
        self.completion = Completion(job_log, store, files, self.notices, network, emit)
        self.timeouts, self.rejoin = Timeouts(network), RejoinRequest(network)
        self.catch_up, self.newest = CatchUpMonitor(), NewestHeader(self.log, verifier)
        self.checker = SumChecker(index, signer, incarnation, links, emit)
        self.election = Election(
            index,
            incarnation,
            verifier,
            state.hard_state.certificate,
            network.link_timeout_seconds,
            self._is_log_unverified,
        )
        self.training = Training(job_log, self.replica, self.contributor, self.timeouts, emit)
        self.waits = WaitReport(self.discovery, network.liveness_timeout_seconds)
        self._gossip = Gossip(membership, self.election, self.notices, network.link_timeout_seconds)
        self.outbox = Outbox(
            links,
            self.log,
            self._gossip,
            Replicator(self.log, store, links, vectors, files.digests, job_log.get_base, emit),
            self.newest,
            vectors,
            self.checker,
            self.waits,
            self.timeouts,
        )
        self.is_stopping = False

    @property
    def state(self) -> JobState:
        return self.job_log.state

    @property
    def committed_state(self) -> JobState:
        return self.job_log.committed_state

    @property
    def committed_version(self) -> int:
        """The number of amendments that a quorum has logged."""
        return self.committed_state.ledger.membership_version

    @property
    def final_model(self) -> FloatVector | None:
        """The result, once it is durable. The driver saves it before the next `poll`."""
        return self.completion.final_model

    @property
    def is_finished(self) -> bool:
        return self.final_model is not None

    @property
    def reported_round(self) -> int | None:
        """The round that clients may see. It is None while the disk may be an old copy."""
        is_current = self.voter.is_trusted or (
            self.is_finished
            and is_result_confirmed(
                self.completion.finished_mask, self.index, self.election.roster.mask
            )
        )
        return self.job_log.durable_round if is_current else None

    @property
    def is_over(self) -> bool:
        return is_job_over(self.committed_state.ledger, self.membership)

    @property
    def is_final(self) -> bool:
        """A later term can replace the entry that proves the end, and then needs votes again."""
        header = self.state.header
        return self.is_over and (header is None or header.committed_index > 0)

    def apply_overrides(self) -> None:
        """Timeouts change with the amendment's term, because wrong ones could prevent its entry."""
        self.settings = self._initial_settings.apply_overrides(self.membership.overrides)
        network = self.settings.network
        self.timeouts.network = self.rejoin.network = self.completion.network = network
        self.links.timeout_seconds = self._gossip.timeout_seconds = network.link_timeout_seconds
        self.election.max_delay_seconds = network.link_timeout_seconds
        self.waits.timeout_seconds = network.liveness_timeout_seconds
        if not self.is_over:
            self.completion.discard_result()
            self.waits.state = replace(self.waits.state, finished=b"")

    def _is_log_unverified(self) -> bool:
        hard_state = self.committer.hard_state
        return not (hard_state.is_trusted or (hard_state.is_new and not self.log.head.index))
