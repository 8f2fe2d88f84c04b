"""Spreads signed accusations and link statements to every worker.

Each author has one bulletin of each kind, and the highest version wins. Two workers compare a
digest, and exchange more only while it differs, so a job without liars pays for one integer.
"""

import xxhash

from gradmesh.gossip.messages import Bulletin, BulletinGossip, BulletinKind
from gradmesh.protocol import Signer

_DOMAIN = "bulletin"
_MAX_BYTES_PER_MESSAGE = 2**20


class BulletinBoard:
    def __init__(self, index: int) -> None:
        self._index = index
        self._bulletins: dict[int, Bulletin] = {}
        # The version followed by part of the content's hash, by author and kind.
        self._ranks: dict[int, int] = {}
        self._digest = 0
        self._peer_digests: dict[int, int] = {}
        self._peer_ranks: dict[int, dict[int, int]] = {}

    def get_body(self, author: int, kind: BulletinKind) -> bytes | None:
        bulletin = self._bulletins.get(_get_key(author, kind))
        return bulletin.body if bulletin else None

    def publish_bulletin(self, signer: Signer, kind: BulletinKind, body: bytes) -> Bulletin:
        previous = self._bulletins.get(_get_key(self._index, kind))
        version = previous.version + 1 if previous else 1
        signature = signer.sign(_DOMAIN, _get_signed_bytes(kind, version, body))
        bulletin = Bulletin(self._index, kind, version, body, signature)
        self._store_bulletin(bulletin)
        return bulletin

    def create_gossip(self, peer: int) -> BulletinGossip:
        gossip = BulletinGossip(self._digest)
        if self._peer_digests.get(peer, self._digest) != self._digest:
            gossip.ranks = self._ranks
        if (peer_ranks := self._peer_ranks.pop(peer, None)) is not None:
            byte_count = 0
            for key, rank in self._ranks.items():
                if rank > peer_ranks.get(key, 0) and byte_count < _MAX_BYTES_PER_MESSAGE:
                    gossip.bulletins.append(self._bulletins[key])
                    byte_count += len(self._bulletins[key].body) + 100
        return gossip

    def receive_gossip(self, signer: Signer, peer: int, gossip: BulletinGossip) -> list[Bulletin]:
        """Store and return the bulletins that are new and correctly signed."""
        self._peer_digests[peer] = gossip.digest
        if gossip.ranks is not None:
            self._peer_ranks[peer] = gossip.ranks
        new_bulletins = []
        for bulletin in gossip.bulletins:
            author, kind = bulletin.author, bulletin.kind
            if _compute_rank(bulletin) <= self._ranks.get(_get_key(author, kind), 0):
                continue
            signed = _get_signed_bytes(kind, bulletin.version, bulletin.body)
            if signer.verify(author, _DOMAIN, signed, bulletin.signature):
                self._store_bulletin(bulletin)
                new_bulletins.append(bulletin)
        return new_bulletins

    def _store_bulletin(self, bulletin: Bulletin) -> None:
        key, rank = _get_key(bulletin.author, bulletin.kind), _compute_rank(bulletin)
        for value in (self._ranks.get(key), rank):
            if value is not None:
                self._digest ^= xxhash.xxh3_64_intdigest(b"%d/%d" % (key, value))
        self._bulletins[key], self._ranks[key] = bulletin, rank


def _get_key(author: int, kind: BulletinKind) -> int:
    return 2 * author + kind.value


def _compute_rank(bulletin: Bulletin) -> int:
    # The hash decides between two bulletins of one version, so all workers end with the same one.
    return bulletin.version << 32 | xxhash.xxh32_intdigest(bulletin.body)


def _get_signed_bytes(kind: BulletinKind, version: int, body: bytes) -> bytes:
    return b"%d/%d/%b" % (kind.value, version, body)
