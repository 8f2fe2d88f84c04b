"""The state that the parts of one worker's core share."""

import numpy as np

from gradmesh.gossip.accounts import Incident, IncidentRecorded
from gradmesh.gossip.actions import Action, Send
from gradmesh.gossip.clock import ClusterView, ViewVerifier, compute_limits, compute_view
from gradmesh.gossip.commits import CommitWriter
from gradmesh.gossip.delivery import Delivery
from gradmesh.gossip.heartbeats import HeartbeatTable, Phase
from gradmesh.gossip.ledger import Ledger
from gradmesh.gossip.links import Neighborhood
from gradmesh.gossip.messages import Generation, Message
from gradmesh.gossip.mixing import Mixer
from gradmesh.gossip.online_audit import AuditTable
from gradmesh.gossip.response_table import ResponseTable
from gradmesh.gossip.routing import Router
from gradmesh.gossip.state import WorkerState
from gradmesh.gossip.tags import Tagger, TagKind
from gradmesh.gossip.verification import RowVerifier
from gradmesh.kernels.hashing import MASK_64
from gradmesh.protocol import Finding, FindingKind, Log, Membership, ProtocolSettings, Signer

# So many live rows are verified before a decision that rests on all of them.
_VERIFIED_SAMPLE_SIZE = 32
# The warm-up takes at most this part of the settling rounds, which limits it in a short job.
_MAX_WARMUP_FRACTION = 0.25


class WorkerContext:
    """The components of one worker, and the changes that affect several of them.

    Attributes:
        nonce: Random, and different for every start of the worker.
        actions: What the driver has yet to collect.
        isolated_round_count: The number of rounds since a message last arrived from a peer.
        swept_peers: The neighbors that the consensus phase has pulled from in its current sweep.
        can_take_snapshot: Whether the latest view has a majority and a quorum. The others would
            not follow a snapshot that fewer workers reached on their own.
        proven_liars: The workers that `report_liar` named, until the guard accuses them.
        excluded_workers: The workers that are quarantined, or that this worker accuses.
        suspended_peers: The workers that `ResetBudget` suspends. The heartbeat table excludes them
            too, but `is_excluded` does not.
    """

    def __init__(
        self,
        settings: ProtocolSettings,
        membership: Membership,
        state: WorkerState,
        signer: Signer,
        nonce: int,
    ) -> None:
        self.settings = settings
        self.membership = membership
        self.state = state
        self.index = state.ledger.index
        self.nonce = nonce
        self.signer = signer
        state.start_nonce = nonce % 2**32
        self.tagger = Tagger(self.signer)
        seed = self.tagger.create_tag(TagKind.SEED, nonce)
        self.verifier = RowVerifier(self.signer, seed, self.report_liar)
        self.verifier.strict_mode_listeners.append(self._log_strict_mode)
        self.phase = Phase.RECOVERING
        self.actions: list[Action] = []
        self.has_uncommitted_round = False
        self.isolated_round_count = 0
        self.swept_peers: set[int] = set()
        self.proven_liars: set[int] = set()
        self.excluded_workers: set[int] = set()
        self.can_take_snapshot = False
        self.suspended_peers: set[int] = set()
        self.delivery = Delivery(state, self.tagger)
        self.commits = CommitWriter(state, settings.tracking.large_model_parameters)
        if self.commits.is_compressed:
            state.measure_support()
        self.mixer = Mixer(state)
        self.heartbeats = HeartbeatTable(
            self.index, self.verifier, state.start_nonce, state.progress.commit_index
        )
        self.audit_table = AuditTable(self.index, self.verifier)
        self.response_table = ResponseTable(self.index, self.verifier)
        self._view_verifier = ViewVerifier(self.heartbeats)
        self._recovered_commit_index = state.progress.commit_index
        self._view_revision = 0
        self._view: ClusterView | None = None
        membership.apply_amendments(state.signed_amendments)
        self._adopt_membership()
        # If every log is corrupt, all ledgers restart from zero and no worker starts a generation.
        if state.is_salvaged:
            self.start_warmup()

    @property
    def is_member(self) -> bool:
        return self.index in self.membership.members

    @property
    def is_averaging(self) -> bool:
        """Whether the worker is in the consensus phase."""
        return self.phase in (Phase.AVERAGING, Phase.CONVERGED)

    @property
    def end_position(self) -> int:
        """The position at which training ends."""
        return self.settings.rounds + self.state.progress.extension_rounds

    @property
    def warmup_push_count(self) -> int:
        """The pushes after which the tracker sum has the gradient of a worker with a new ledger."""
        max_count = int(_MAX_WARMUP_FRACTION * self.settings.settling_rounds)
        return max(1, min(self.limits.stale_rounds, max_count))

    @property
    def is_awaiting_own_reset(self) -> bool:
        """Whether the tracker sum still has the gradient that this worker's lost disk pushed.

        A push would count the worker twice. It also accepts none, or it would collect all mass.
        """
        ledger = self.state.ledger
        return self.state.progress.warmup_pushes > 0 and any(
            (incident.cause, incident.worker) == ("lost_disk", self.index)
            and incident.generation >= ledger.generation.number
            for incident in ledger.accounts.incidents
        )

    def start_warmup(self) -> None:
        self.state.progress.warmup_pushes = self.warmup_push_count

    def send_message(self, peer: int, message: Message) -> None:
        self.actions.append(Send(peer, message))

    def log_event(self, event: str, message: str, *, is_warning: bool = False) -> None:
        self.actions.append(Log(event, message, is_warning))

    def record_finding(self, kind: FindingKind, message: str) -> None:
        self.state.findings += (Finding(self.index, kind, message),)
        self.commits.is_checkpoint_required = True

    def report_liar(self, peer: int, reason: str) -> None:
        """Act on first-hand proof that `peer` does not follow the protocol."""
        self.log_event("liar", f"worker {peer}: {reason}", is_warning=True)
        self.proven_liars.add(peer)

    def is_excluded(self, peer: int) -> bool:
        """Return whether `peer` is left out of votes, completion and the choice of neighbors."""
        return peer in self.excluded_workers

    def set_excluded_workers(self, workers: set[int]) -> None:
        if workers != self.excluded_workers:
            self.excluded_workers = workers
            self.update_exclusions()

    def get_view(self, now: float) -> ClusterView:
        """Return the view as of the latest change to the heartbeat table."""
        while self._view is None or self._view_revision != self.heartbeats.revision:
            self._view_revision = self.heartbeats.revision
            self._view = compute_view(self.heartbeats, self.index, self.limits, now)
            commit_index = self.state.progress.commit_index
            self._view_verifier.verify_view(self._view, commit_index, self.limits, now)
        self.can_take_snapshot = self._view.has_majority and self._view.has_quorum
        return self._view

    def verify_live_rows(self, now: float) -> bool:
        """Return whether a random sample of the live workers' heartbeats is authentic."""
        live_indexes = self.get_view(now).live_indexes
        return self.heartbeats.verify_rows(live_indexes, now, _VERIFIED_SAMPLE_SIZE)

    def find_confirmed_value(self, column: str, claim: int, now: float) -> int:
        """Return the largest value up to a peer's `claim` that an honest worker has reached.

        That takes `tolerated_count + 1` authentic heartbeats. Without liars, the claim suffices.
        """
        table, liar_count = self.heartbeats, self.limits.tolerated_count
        if liar_count == 0:
            return claim
        while True:
            voters = table.member_indexes[~table.is_excluded[table.member_indexes]]
            voters = voters[np.argsort(table.rows[column][voters])[-1 - liar_count :]]
            if table.verify_rows(voters, now):
                return min(claim, int(table.rows[column][voters[0]]))

    def is_confirmed(self, column: str, claim: int, now: float) -> bool:
        """Return whether `find_confirmed_value` gives `claim`. A refusal verifies no row."""
        liar_count = self.limits.tolerated_count
        if liar_count and np.count_nonzero(self.heartbeats.rows[column] >= claim) <= liar_count:
            return False
        return self.find_confirmed_value(column, claim, now) == claim

    def check_tables(self, now: float) -> None:
        """Update the exclusions, and verify random rows and those of workers that went silent."""
        table, limits = self.heartbeats, self.limits
        self.update_exclusions()
        silent_indexes = np.flatnonzero(table.updated_at < now - limits.liveness_seconds)
        table.verify_rows(silent_indexes, now)
        table.check_random_row(now)
        self.audit_table.check_random_row(now)

    def update_exclusions(self) -> None:
        is_excluded, workers = self.heartbeats.is_excluded, self.excluded_workers
        is_excluded.fill(False)
        is_excluded[[i for i in workers | self.suspended_peers if i < len(is_excluded)]] = True
        self._view = None

    def publish_heartbeat(self, now: float) -> None:
        if published := self.commits.published:
            self.heartbeats.publish_heartbeat(
                published.incarnation,
                published.progress,
                published.generation.number,
                published.phase,
                self.state.ledger.snapshot_index,
                self.limits.tick_seconds,
                now,
            )

    def restore_round(self, round_number: int, now: float) -> None:
        """Take note of a round in an authentic heartbeat of an earlier start of this worker."""
        if round_number > self.heartbeats.known_round:
            self.heartbeats.known_round = round_number
            self.state.progress.round = max(self.state.progress.round, round_number)
            self.publish_heartbeat(now)

    def apply_amendments(self, signed_amendments: list[bytes]) -> None:
        """Raise ValueError if an amendment has no valid signature."""
        amendments = self.membership.apply_amendments(signed_amendments)
        for amendment in amendments:
            self.log_event("membership", f"{amendment.action} worker {amendment.member.index}")
        if amendments:
            self._adopt_membership()

    def leave_recovery(self) -> None:
        """Begin to publish, now that a peer has had the chance to contradict the disk."""
        if self.state.incarnation == 0:
            self.state.incarnation = self.tagger.create_incarnation(0, self.nonce)
        self.phase = Phase.FINISHED if self.state.progress.is_finished else Phase.JOINING

    def replace_incarnation(self, known_incarnation: int, peer_generation: int, cause: str) -> None:
        """Abandon a ledger that is older than what peers have seen, and join again."""
        state = self.state
        lost_generation = max(peer_generation, state.ledger.generation.number)
        incidents = [*state.ledger.accounts.incidents]
        incidents.append(Incident("lost_disk", lost_generation, self.index))
        previous = max(known_incarnation, state.incarnation)
        state.incarnation = self.tagger.create_incarnation(previous, self.nonce)
        support = state.ledger.support
        state.ledger = Ledger.create_empty(self.index, len(state.ledger.balance), Generation())
        state.ledger.support = support
        for incident in incidents:
            state.ledger.record_entry(IncidentRecorded(incident))
        state.progress.has_joined = state.progress.is_finished = False
        self.start_warmup()
        self.delivery = Delivery(state, self.tagger)
        self.commits.withdraw_publication()
        self.heartbeats.withdraw_round()
        self.phase = Phase.JOINING
        self._close_links_to_former_members()
        recovered = f"it restarted with {self._recovered_commit_index} commits in its log"
        self.record_finding("lost_commits", f"{recovered}; {cause}")
        self.log_event("lost_disk", f"{cause}; joining as a new incarnation", is_warning=True)

    def _log_strict_mode(self) -> None:
        message = "a worker has found a forged gossip row; verifying every row for a while"
        self.log_event("strict_gossip", message, is_warning=True)

    def _adopt_membership(self) -> None:
        self.limits = compute_limits(self.settings, len(self.membership.members))
        self.verifier.timeout_seconds = self.limits.liveness_seconds
        self.mixer.stale_rounds = self.limits.stale_rounds
        self.heartbeats.set_membership(self.membership)
        self.audit_table.grow_rows(len(self.heartbeats.rows))
        self.response_table.grow_rows(len(self.heartbeats.rows))
        router = Router(self.settings, self.membership, self.index)
        self.mixer.mixing_weight = router.mixing_weight
        self.neighborhood = Neighborhood(router, self.heartbeats, self.limits, self.nonce)
        self.state.signed_amendments = list(self.membership.signed_amendments)
        self.commits.is_checkpoint_required = True
        self._close_links_to_former_members()
        self._view = None

    def _close_links_to_former_members(self) -> None:
        for peer in self.membership.former_members:
            self.delivery.identify_peer(peer, MASK_64, "removed")
