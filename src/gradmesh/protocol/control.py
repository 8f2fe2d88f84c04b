"""Writes and reads message headers: membership, incarnations, generations and gossip."""

from gradmesh.protocol.context import WorkerContext
from gradmesh.protocol.delivery import StaleStateError
from gradmesh.protocol.heartbeats import Phase
from gradmesh.protocol.messages import Generation, Header, TableUpdate
from gradmesh.protocol.stranded import StrandedPushResolver

# No worker reaches this incarnation, and the successor of a lower one fits in 64 bits.
_INCARNATION_LIMIT = 2**63


class ControlPlane:
    """The control data that every request and reply carries."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._peer_membership_versions: dict[int, int] = {}
        self.resolver = StrandedPushResolver(context)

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
        return header

    def add_tables(
        self, header: Header, peer: int, now: float, *, include_audit: bool, is_complete: bool
    ) -> None:
        """Add a window of the gossip tables, or with `is_complete` all their rows."""
        heartbeats = self._context.heartbeats
        window = heartbeats.member_indexes if is_complete else heartbeats.select_window(peer)
        header.heartbeats = heartbeats.encode(window, now)
        if include_audit:
            header.audit_reports = self._context.audit_table.encode(window, now)

    def receive_membership(self, peer: int, header: Header) -> bool:
        """Apply the header's amendments, and return whether both workers are members."""
        if header.amendments:
            self._context.apply_amendments(header.amendments)
        self._peer_membership_versions[peer] = header.membership_version
        return self._context.is_member and peer in self._context.membership.members

    def receive_header(self, peer: int, header: Header, now: float, *, is_two_way: bool) -> bool:
        """Process `header`, and return whether the message's push or receipt is valid here.

        Gossip counts only if `is_two_way`, so a link that has failed in one direction makes both
        workers treat each other as unreachable.
        """
        context = self._context
        self._check_incarnation(header.peer_incarnation, header)
        if is_two_way and header.heartbeats:
            self._receive_heartbeats(header.heartbeats, header, now)
        if context.phase == Phase.RECOVERING or header.incarnation == 0:
            return False
        context.delivery.identify_peer(peer, header.incarnation)
        if header.incarnation != context.delivery.get_incarnation(peer):
            return False
        if is_two_way:
            context.isolated_round_count = 0
            context.delivery.join_generation(header.generation)
            table = context.audit_table
            if header.audit_reports and table.merge(table.decode(header.audit_reports), now):
                context.check_audit()
        for notice in header.notices:
            self.resolver.receive_notice(notice, now)
        return (
            context.commits.published is not None
            and header.peer_incarnation == context.state.incarnation
        )

    def _receive_heartbeats(self, update: TableUpdate, header: Header, now: float) -> None:
        context = self._context
        own_rows = context.heartbeats.receive(update, now)
        context.invalidate_view()
        for row in own_rows[:1]:
            self._check_incarnation(int(row["incarnation"]), header)
            if context.state.incarnation:
                context.heartbeats.check_own_row(row, context.state.incarnation)
        if context.phase == Phase.RECOVERING:
            context.leave_recovery()

    def _check_incarnation(self, known_incarnation: int, header: Header) -> None:
        if self._context.state.incarnation < known_incarnation < _INCARNATION_LIMIT:
            cause = "peers know a later incarnation than the state directory has"
            self._context.replace_incarnation(known_incarnation, header.generation.number, cause)

    def handle_stale_state(self, error: StaleStateError, header: Header) -> None:
        self._context.replace_incarnation(0, header.generation.number, str(error))
