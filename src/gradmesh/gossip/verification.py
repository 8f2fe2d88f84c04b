"""Decides when the gossip tables of one worker verify signatures.

A verification takes a sixth of a fast round, so tables normally store rows unverified. They verify
the rows on which a decision rests, and a random row in each tick. One invalid signature starts
strict mode, which spreads through the cluster: every table drops its forged rows, and then stores
only verified rows, at a limited rate. journal/authenticated-gossip.md has the measurements.
"""

import math
import random
from collections.abc import Callable

from gradmesh.protocol import Signer

_STRICT_TIMEOUTS = 8
# Strict mode loses this part of a timeout at each hop, so transit time cannot prolong it.
_HOP_TIMEOUTS = 1 / 16


class RowVerifier:
    """The verification state that all tables share.

    Attributes:
        rng: Selects the rows to verify. Peers cannot predict it.
        timeout_seconds: The liveness timeout.
        strict_mode_listeners: Called when strict mode begins.
    """

    def __init__(self, signer: Signer, seed: int, report_liar: Callable[[int, str], None]) -> None:
        self.signer = signer
        self.rng = random.Random(seed)
        self.timeout_seconds = 0.0
        self.strict_mode_listeners: list[Callable[[], None]] = []
        self._report_liar = report_liar
        self._strict_until = -math.inf
        self._distrusted_until: dict[int, float] = {}

    def get_strict_seconds(self, now: float) -> float:
        """Return the remaining duration of strict mode, or 0."""
        return max(0.0, self._strict_until - now)

    def is_distrusted(self, peer: int, now: float) -> bool:
        """Return whether `peer` sent a forged row so recently that only its own rows count."""
        return now < self._distrusted_until.get(peer, -math.inf)

    def is_suspicious(self, peer: int, now: float) -> bool:
        """Return whether strict mode is on or `peer` is distrusted."""
        return now < self._strict_until or self.is_distrusted(peer, now)

    def follow_strict_mode(self, peer_seconds: float, now: float) -> None:
        seconds = min(_STRICT_TIMEOUTS * self.timeout_seconds, peer_seconds)
        self._extend_strict_mode(seconds - _HOP_TIMEOUTS * self.timeout_seconds, now)

    def note_forgery(self, now: float) -> None:
        self._extend_strict_mode(_STRICT_TIMEOUTS * self.timeout_seconds, now)

    def reject_sender(self, peer: int, now: float, *, is_proof: bool) -> None:
        """React to a forged row from `peer`. Without `is_proof`, it may be an honest relay."""
        timeouts = _STRICT_TIMEOUTS if is_proof else _HOP_TIMEOUTS
        self._distrusted_until[peer] = now + timeouts * self.timeout_seconds
        self.note_forgery(now)
        if is_proof:
            self._report_liar(peer, "it vouched for a gossip row with an invalid signature")

    def _extend_strict_mode(self, seconds: float, now: float) -> None:
        if seconds <= self.get_strict_seconds(now):
            return
        was_strict, self._strict_until = now < self._strict_until, now + seconds
        if not was_strict:
            for listener in self.strict_mode_listeners:
                listener()
