"""Writes and reads message headers: membership, incarnations, generations and gossip."""

from gradmesh.gossip.admission import GenerationGate
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.contradictions import ContradictionTracker, find_forked_incarnation
from gradmesh.gossip.delivery import StaleStateError
from gradmesh.gossip.extension import JobExtender
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.influence.guard import InfluenceGuard
from gradmesh.gossip.messages import Generation, Header, TableUpdate
from gradmesh.gossip.replacements import ReplacementGate
from gradmesh.gossip.stranded import StrandedPushResolver
from gradmesh.gossip.tags import is_first_incarnation
from gradmesh.kernels.hashing import MASK_64


class ControlPlane:
    """The control data that every request and reply carries."""

    def __init__(self, context: WorkerContext, guard: InfluenceGuard) -> None:
        self._context = context
        self._guard = guard
        self._peer_membership_versions: dict[int, int] = {}
        self._contradictions = ContradictionTracker(context.heartbeats, context.index)
        self._false_claimants: set[int] = set()
        self.generation_gate = GenerationGate(context)
        self.extender = JobExtender(context, self.generation_gate.budget)
        self.replacements = ReplacementGate(context)
        self.resolver = StrandedPushResolver(context, self.generation_gate)

    def create_header(self, peer: int) -> Header:
        """Return a header without gossip tables."""
        context = self._context
        membership, published = context.membership, context.commits.published
        header = Header(0, 0, Generation(), 0, False, membership.version)
        header.amendments = membership.signed_amendments[
            self._peer_membership_versions.get(peer, 0) :
        ]
        if peer not in membership.members:
            return header
        header.peer_incarnation = context.delivery.get_incarnation(peer)
        header.notices = self.resolver.relay.take_notices(peer)
        if published:
            header.incarnation = published.incarnation
            header.generation = published.generation
            header.model_round = published.progress.model_round
            header.is_final = published.progress.is_finished
            header.extension_rounds = published.progress.extension_rounds
        return header

    def add_tables(self, header: Header, peer: int, now: float, *, is_complete: bool) -> None:
        """Add a window of the gossip tables, or with `is_complete` all their rows."""
        heartbeats = self._context.heartbeats
        if self._context.phase == Phase.TRAINING:
            # A joining peer must hear of most members, which takes many ticks in windows.
            is_complete |= heartbeats.rows["phase"].item(peer) == Phase.JOINING
        window = heartbeats.member_indexes if is_complete else heartbeats.select_window(peer)
        header.heartbeats = heartbeats.encode_rows(window, now)
        header.contradictions = self._contradictions.take_contradictions()
        audit_table = self._context.audit_table
        header.audit_summary = audit_table.get_summary()
        header.audit_terms = audit_table.encode_missing_rows(peer, now)
        if self._guard.is_enabled:
            header.response_summary = self._context.response_table.get_summary()
            header.responses = self._context.response_table.encode_missing_rows(peer, now)
        self._guard.add_bulletins(header, peer)

    def receive_membership(self, peer: int, header: Header, now: float) -> bool:
        """Apply the header's amendments, and return whether both workers are members."""
        if header.amendments:
            self._context.apply_amendments(header.amendments)
        self._peer_membership_versions[peer] = header.membership_version
        membership = self._context.membership
        is_unknown = header.membership_version > membership.version
        if is_unknown and peer not in membership.members and header.heartbeats:
            self._recover_round(peer, header.heartbeats, now)
        return self._context.is_member and peer in membership.members

    def receive_header(self, peer: int, header: Header, now: float, *, is_two_way: bool) -> bool:
        """Process `header`, and return whether the message's push or receipt is valid here.

        Gossip counts only if `is_two_way`, so a link that has failed in one direction makes both
        workers treat each other as unreachable.
        """
        context = self._context
        is_gossip_used = is_two_way and self._guard.accepts_gossip_from(peer)
        self._check_incarnation(peer, header.peer_incarnation, header, now)
        if is_gossip_used and header.heartbeats:
            self._receive_heartbeats(peer, header.heartbeats, header, now)
        self.replacements.limit_claims(header, now)
        if context.phase == Phase.RECOVERING or header.incarnation == 0:
            return False
        context.delivery.identify_peer(peer, header.incarnation)
        if header.incarnation != context.delivery.get_incarnation(peer):
            return False
        if is_two_way:
            context.isolated_round_count = 0
            self.generation_gate.admit_generation(header.generation, now)
            self._guard.receive_bulletins(header, peer)
        if is_gossip_used:
            self.extender.receive_extension(header.extension_rounds, now)
        for table, summary, update in (
            (context.audit_table, header.audit_summary, header.audit_terms),
            (context.response_table, header.response_summary, header.responses),
        ):
            table.receive_gossip(peer, summary, update if is_gossip_used else None, now)
        for notice in self.resolver.receive_notices(header.notices, now):
            self._check_incarnation(notice.origin, notice.target_incarnation, header, now)
        return (
            context.commits.published is not None
            and header.peer_incarnation == context.state.incarnation
        )

    def handle_stale_state(self, error: StaleStateError, header: Header, now: float) -> None:
        self._replace_incarnation(0, header, str(error), now)

    def _recover_round(self, peer: int, update: TableUpdate, now: float) -> None:
        """Take this worker's own signed row from a member that a lost amendment added."""
        context, table = self._context, self._context.heartbeats
        decoded = table.decode_update(peer, update, now)
        offset = table.find_earlier_own_row(decoded)
        if offset is not None and table.is_authentic(context.index, decoded.rows[offset]):
            bound = int(decoded.rows["round"][offset]) + context.limits.lead_rounds
            context.restore_round(min(bound, context.settings.published_rounds), now)

    def _receive_heartbeats(
        self, peer: int, update: TableUpdate, header: Header, now: float
    ) -> None:
        context, table = self._context, self._context.heartbeats
        is_quiet = not header.contradictions and context.phase != Phase.RECOVERING
        if is_quiet and table.merge_if_routine(peer, update, now):
            return
        decoded = table.decode_update(peer, update, now)
        offset = table.find_earlier_own_row(decoded)
        if offset is not None and not table.check_received_row(decoded, offset, now):
            return
        self._contradictions.inspect_update(decoded, now)
        table.merge_update(decoded, now)
        if offset is not None:
            row = decoded.rows[offset]
            context.restore_round(int(row["round"]), now)
            self._check_incarnation(context.index, int(row["incarnation"]), header, now)
            table.check_own_row(row, context.state.incarnation)
        for pair in self._contradictions.receive_contradictions(header.contradictions):
            context.restore_round(int(pair["round"].max()), now)
            if find_forked_incarnation(pair) == context.state.incarnation:
                raise StaleStateError("two starts have published different histories")
        if context.phase == Phase.RECOVERING and not context.verifier.is_distrusted(peer, now):
            context.leave_recovery()

    def _check_incarnation(
        self, claimant: int, incarnation: int, header: Header, now: float
    ) -> None:
        """Act on the statement of `claimant` that this worker has had `incarnation`."""
        context, own_incarnation = self._context, self._context.state.incarnation
        if incarnation in (0, own_incarnation, MASK_64) or claimant in self._false_claimants:
            return
        if incarnation < own_incarnation and (
            context.state.progress.has_joined or not is_first_incarnation(own_incarnation)
        ):
            return
        if context.tagger.is_own_incarnation(incarnation):
            cause = "peers know an incarnation that the state directory does not have"
            self._replace_incarnation(incarnation, header, cause, now)
        else:
            # The tag is short, so each peer gets one attempt.
            self._false_claimants.add(claimant)
            context.report_liar(claimant, "it named an incarnation that never existed")

    def _replace_incarnation(
        self, known_incarnation: int, header: Header, cause: str, now: float
    ) -> None:
        generation = self._context.find_confirmed_value("generation", header.generation.number, now)
        self._context.replace_incarnation(known_incarnation, generation, cause)
        self.generation_gate.unconfirmed_lost_generation = header.generation.number
