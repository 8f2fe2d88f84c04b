"""The state that the parts of one worker's core share."""

from gradmesh.kernels.hashing import MASK_64
from gradmesh.protocol.accounts import Incident, IncidentRecorded
from gradmesh.protocol.actions import Action, Log
from gradmesh.protocol.clock import ClusterView, compute_limits, compute_view
from gradmesh.protocol.commits import CommitWriter
from gradmesh.protocol.delivery import Delivery
from gradmesh.protocol.heartbeats import HeartbeatTable, Phase
from gradmesh.protocol.ledger import Ledger
from gradmesh.protocol.links import Neighborhood
from gradmesh.protocol.membership import Membership
from gradmesh.protocol.messages import Generation
from gradmesh.protocol.mixing import Mixer
from gradmesh.protocol.online_audit import AuditTable
from gradmesh.protocol.routing import Router
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.signatures import KeyedHashSigner, Signer
from gradmesh.protocol.state import WorkerState

# An incarnation is a counter followed by this many random bits.
INCARNATION_NONCE_BITS = 32


class WorkerContext:
    """The components of one worker, and the changes that affect several of them.

    Attributes:
        nonce: Random, and different for every start of the worker.
        actions: What the driver has yet to collect.
        isolated_round_count: The number of rounds since a message last arrived from a peer.
    """

    def __init__(
        self, settings: ProtocolSettings, membership: Membership, state: WorkerState, nonce: int
    ) -> None:
        self.settings = settings
        self.membership = membership
        self.state = state
        self.index = state.ledger.index
        self.nonce = nonce
        self.signer: Signer = KeyedHashSigner(self.index)
        self.phase = Phase.RECOVERING
        self.actions: list[Action] = []
        self.isolated_round_count = 0
        self.delivery = Delivery(state)
        self.commits = CommitWriter(state)
        self.mixer = Mixer(state, settings.tracking.mixing_weight)
        self.heartbeats = HeartbeatTable(self.index, nonce, state.progress.commit_index)
        self.audit_table = AuditTable(self.index)
        self._view: ClusterView | None = None
        membership.apply_amendments(state.signed_amendments)
        self._adopt_membership()

    @property
    def is_member(self) -> bool:
        return self.index in self.membership.members

    def log(self, event: str, message: str, *, is_warning: bool = False) -> None:
        self.actions.append(Log(event, message, is_warning))

    def report_liar(self, peer: int, reason: str) -> None:
        """Act on first-hand proof that `peer` does not follow the protocol."""
        self.log("liar", f"worker {peer}: {reason}", is_warning=True)

    def is_excluded(self, peer: int) -> bool:
        """Return whether `peer` is left out of votes, completion and the choice of neighbors."""
        return False

    def get_view(self, now: float) -> ClusterView:
        """Return the view as of the latest change to the heartbeat table."""
        if self._view is None:
            self._view = compute_view(self.heartbeats, self.index, self.limits, now)
        return self._view

    def invalidate_view(self) -> None:
        self._view = None

    def publish_heartbeat(self, now: float) -> None:
        if published := self.commits.published:
            self.heartbeats.publish(
                published.incarnation,
                published.progress,
                published.generation.number,
                published.phase,
                now,
            )
        self._view = None

    def apply_amendments(self, signed_amendments: list[bytes]) -> None:
        """Raise ValueError if an amendment has no valid signature."""
        amendments = self.membership.apply_amendments(signed_amendments)
        for amendment in amendments:
            self.log("membership", f"{amendment.action} worker {amendment.member.index}")
        if amendments:
            self._adopt_membership()

    def leave_recovery(self) -> None:
        """Begin to publish, now that a peer has had the chance to contradict the disk."""
        if self.state.incarnation == 0:
            self.state.incarnation = self._create_incarnation(0)
        self.phase = Phase.FINISHED if self.state.progress.is_finished else Phase.JOINING

    def replace_incarnation(self, known_incarnation: int, peer_generation: int, cause: str) -> None:
        """Abandon a ledger that is older than what peers have seen, and join again."""
        state = self.state
        lost_generation = max(peer_generation, state.ledger.generation.number)
        incidents = [*state.ledger.accounts.incidents]
        incidents.append(Incident("lost_disk", lost_generation, self.index))
        state.incarnation = self._create_incarnation(max(known_incarnation, state.incarnation))
        state.ledger = Ledger.create_empty(self.index, len(state.ledger.balance), Generation())
        for incident in incidents:
            state.ledger.record(IncidentRecorded(incident))
        state.progress.has_joined = state.progress.is_finished = False
        self.delivery = Delivery(state)
        self.commits.withdraw()
        self.phase = Phase.JOINING
        self._close_links_to_former_members()
        self.log("lost_disk", f"{cause}; joining as a new incarnation", is_warning=True)

    def reconcile_incarnations(self) -> None:
        """Close links to replaced incarnations, and spread those that only the ledger knows."""
        gossiped = self.heartbeats.rows["incarnation"].tolist()
        for peer, incarnation in list(self.state.ledger.accounts.incarnations.items()):
            if gossiped[peer] != incarnation and peer in self.membership.members:
                self.delivery.identify_peer(peer, gossiped[peer])
                self.heartbeats.raise_incarnation(peer, incarnation)

    def check_audit(self) -> None:
        generation = self.audit_table.check_snapshot(self.heartbeats, self.membership.version)
        if generation is not None:
            self.state.ledger.record(IncidentRecorded(Incident("audit", generation)))
            message = f"trackers and gradients of generation {generation} do not have equal sums"
            self.log("audit_alarm", message, is_warning=True)

    def _create_incarnation(self, previous: int) -> int:
        counter = (previous >> INCARNATION_NONCE_BITS) + 1
        return counter << INCARNATION_NONCE_BITS | self.nonce >> (64 - INCARNATION_NONCE_BITS)

    def _adopt_membership(self) -> None:
        self.limits = compute_limits(self.settings, len(self.membership.members))
        self.mixer.stale_rounds = self.limits.stale_rounds
        self.heartbeats.set_membership(self.membership)
        self.audit_table.grow(len(self.heartbeats.rows))
        router = Router(self.settings, self.membership, self.index)
        self.neighborhood = Neighborhood(router, self.heartbeats, self.limits, self.nonce)
        self.state.signed_amendments = list(self.membership.signed_amendments)
        self.commits.is_checkpoint_required = True
        self._close_links_to_former_members()
        self._view = None

    def _close_links_to_former_members(self) -> None:
        for peer in self.membership.former_members:
            self.delivery.identify_peer(peer, MASK_64, "removed")
