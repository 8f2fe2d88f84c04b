"""A worker's statements of its net inflow on each link, and its check of its own links.

The two ends of a link have exactly opposite values at a snapshot. A push that had no receipt yet
leaves its link unsettled, until the receiver's statement says how much of it the snapshot has.
"""

import msgspec
from msgspec import Struct

from gradmesh.decoding import create_checked_decoder
from gradmesh.gossip.accounts import Snapshot
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.influence.bulletins import BulletinBoard
from gradmesh.gossip.influence.quarantine import Quarantine
from gradmesh.gossip.messages import BulletinKind, Counter, Fraction, Unsigned
from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import get_refunded_part
from gradmesh.kernels.sketches import Sketch

# Added to the snapshot index of a provisional statement, so that release 0.1.0 ignores it.
_PROVISIONAL_OFFSET = 2**30
_EMPTY_SKETCH = Sketch()


class Statement(Struct, frozen=True, array_like=True):
    """`link_flows` and `sketch` are those of the author's `Snapshot`. Keys are incarnations.

    Attributes:
        receipts: The sequence number and fraction of each link's last push, if the author accepted
            it before the snapshot. None in a statement of release 0.1.0.
        unsettled: The receivers of the pushes that `link_flows` does not account for yet.
        is_provisional: Whether the snapshot awaits a receipt, so that a new statement may follow.
    """

    incarnation: Unsigned
    generation: Counter
    sketch: Sketch
    link_flows: dict[Unsigned, Unsigned]
    receipts: dict[Unsigned, tuple[Unsigned, Fraction]] | None = None
    unsettled: frozenset[Unsigned] = frozenset()
    is_provisional: bool = False

    def find_used_links(self) -> set[int]:
        return {link for link, flow in self.link_flows.items() if flow} | self.unsettled

    def contradicts(self, other: "Statement") -> bool:
        """Return whether the statements prove that one of their authors lies."""
        if other.incarnation in self.unsettled or self.incarnation in other.unsettled:
            return False
        flows = self.link_flows.get(other.incarnation, 0), other.link_flows.get(self.incarnation, 0)
        return self.generation == other.generation and sum(flows) & MASK_64 != 0


_decode_body = create_checked_decoder(msgspec.msgpack.Decoder(dict[Counter, Statement]))


def decode_statements(body: bytes) -> dict[int, Statement]:
    """Return the statements in a bulletin by snapshot index. Raise ValueError if malformed."""
    return {key % _PROVISIONAL_OFFSET: statement for key, statement in _decode_body(body).items()}


class StatementPublisher:
    """Publishes a statement for each snapshot that failed, or that a peer has published one for.

    Attributes:
        disputed_peers: The peers that contradicted this start. It exchanges no more mass with them,
            even after its accusation has expired.
    """

    def __init__(
        self, context: WorkerContext, board: BulletinBoard, quarantine: Quarantine
    ) -> None:
        self._context = context
        self._board = board
        self._quarantine = quarantine
        self._published: dict[int, Statement] = {}
        # By snapshot index and author, the statements of others, reduced to this worker's link.
        self._claims: dict[int, dict[int, Statement]] = {}
        self._has_new_claim = False
        self.disputed_peers: set[int] = set()

    def request_statement(self, snapshot_index: int) -> None:
        self._claims.setdefault(snapshot_index, {})

    def receive_statements(self, author: int, statements: dict[int, Statement]) -> None:
        if author == self._context.index:
            self._published = statements
            return
        state = self._context.state
        own, snapshots = state.incarnation, state.ledger.accounts.list_snapshots()
        for index, statement in statements.items():
            if any(snapshot.index == index for snapshot in snapshots):
                receipts = statement.receipts
                self._claims.setdefault(index, {})[author] = msgspec.structs.replace(
                    statement,
                    sketch=_EMPTY_SKETCH,
                    link_flows={own: statement.link_flows.get(own, 0)},
                    receipts=receipts and ({own: receipts[own]} if own in receipts else {}),
                )
                self._has_new_claim = True

    def publish_statements(self) -> None:
        """Publish new and newly settled statements, and accuse the peers that contradict them."""
        if not self._claims:
            return
        accounts = self._context.state.ledger.accounts
        snapshots = {s.index: s for s in accounts.list_snapshots() if s.index in self._claims}
        self._claims = {index: self._claims[index] for index in snapshots}
        incarnation, published = self._context.state.incarnation, self._context.commits.published
        self._published = {i: s for i, s in self._published.items() if s.incarnation == incarnation}
        term = published.audit_term if published else None
        statements = {}
        for index, snapshot in snapshots.items():
            statement = self._published.get(index)
            if statement and not statement.is_provisional:
                statements[index] = statement
            elif term and index <= term.version // 2:
                # The snapshot is durable, because its term or a later one is.
                statements[index] = self.create_statement(snapshot)
        is_changed = any(s != self._published.get(index) for index, s in statements.items())
        if is_changed:
            self._published = statements
            self.publish_bulletin(statements)
        if is_changed or self._has_new_claim:
            self._has_new_claim = False
            self._check_claims(statements)

    def create_statement(self, snapshot: Snapshot) -> Statement:
        state = self._context.state
        accounts = state.ledger.accounts
        sketch, flows, unsettled = snapshot.sketch, dict(snapshot.link_flows), set()
        for peer in snapshot.awaited_peers:
            incarnation = accounts.incarnations[peer]
            if in_flight := self._compute_in_flight(snapshot, peer):
                sketch += in_flight
                flows[incarnation] = (flows.get(incarnation, 0) + in_flight.fold_values()) & MASK_64
            else:
                unsettled.add(incarnation)
        # Later pushes replace the receipts in the ledger, which is no reason for a new statement.
        previous = self._published.get(snapshot.index)
        receipts = (
            previous.receipts
            if previous
            else {
                accounts.incarnations[peer]: (link.receipt.sequence, link.receipt.fraction)
                for peer, link in accounts.inbound.items()
                if link.receipt.snapshot_index < snapshot.index
                and link.generation == snapshot.generation
            }
        )
        return Statement(
            *(state.incarnation, snapshot.generation, sketch, flows, receipts),
            unsettled=frozenset(unsettled),
            is_provisional=bool(snapshot.awaited_peers),
        )

    def publish_bulletin(self, statements: dict[int, Statement]) -> None:
        keyed = {i + _PROVISIONAL_OFFSET * s.is_provisional: s for i, s in statements.items()}
        body = msgspec.msgpack.encode(keyed)
        self._board.publish_bulletin(self._context.signer, BulletinKind.STATEMENTS, body)

    def _compute_in_flight(self, snapshot: Snapshot, peer: int) -> Sketch | None:
        """Return the part of the pending push that is not in the snapshot of `peer`, if known."""
        state, claim = self._context.state, self._claims[snapshot.index].get(peer)
        link = state.ledger.accounts.outbound.get(peer)
        push = link.pending if link else None
        # In a log of release 0.1.0, an earlier snapshot may await a push that has been settled.
        if not (claim and push) or claim.receipts is None or push.snapshot_index >= snapshot.index:
            return None
        sequence, fraction = claim.receipts.get(state.incarnation, (0, 0))
        part = get_refunded_part(fraction if sequence == push.sequence else 0)
        return state.ledger.sketch_share(push.share, part)

    def _check_claims(self, statements: dict[int, Statement]) -> None:
        for index, statement in statements.items():
            for author, claim in self._claims[index].items():
                if claim.contradicts(statement):
                    self.disputed_peers.add(author)
                    self._quarantine.accuse_worker(author, "false_statement")
