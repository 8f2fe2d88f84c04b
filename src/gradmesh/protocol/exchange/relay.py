"""The nodes of the pull tree: each verifies the versions that it gets, and holds the newest."""

from collections import deque
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from gradmesh.protocol.actions import Compute, Log
from gradmesh.protocol.exchange.versions import (
    EncodedVersion,
    Header,
    Version,
    VersionId,
    decode_version,
    encode_version,
)

# Any number of idle versions can share one optimizer state.
_MAX_BASE_COUNT = 256


class Relay:
    """`handle_version` is called with the time, after each change of `version`.

    Attributes:
        refused_senders: The peers that have sent an altered version in this term. While such a
            version is being decoded, the true one is dropped as a duplicate.
        may_discard_rounds: Whether a newer version may lack published rounds of the held one.
    """

    def __init__(
        self,
        version: Version,
        handle_version: Callable[[float], None],
        log: Callable[[Log], None],
    ) -> None:
        self.version = version
        self.refused_senders: set[int] = set()
        self.may_discard_rounds = False
        self._has_logged_refusal = False
        self._final_digest: bytes | None = None
        self._handle_version = handle_version
        self._log = log
        self._queue: deque[tuple[EncodedVersion, int]] = deque()
        self._decoding_id: VersionId | None = None
        # `version`, and the earlier ones with the same latest optimizer state.
        self._base_ids: deque[VersionId] = deque([version.id], maxlen=_MAX_BASE_COUNT)

    @property
    def received_id(self) -> VersionId:
        """The version that this worker will have once it has decoded what has arrived."""
        return self._queue[-1][0].header.id if self._queue else self._decoding_id or self.version.id

    def require_digest(self, final_digest: bytes | None) -> None:
        """Accept only the final version, whether or not it is newer. None ends that rule."""
        self._final_digest = final_digest
        self._queue.clear()

    def discards_rounds(self, version_id: VersionId) -> bool:
        """Return whether that version is newer, but lacks rounds that this worker must keep."""
        held_id = self.version.id
        if self.may_discard_rounds or version_id <= held_id or version_id.supersedes(held_id):
            return False
        if not self._has_logged_refusal:
            message = (
                f"it keeps version {held_id.number}, because version {version_id.number} of a "
                "later term lacks published rounds"
            )
            self._log(Log("outdated_version", message, is_warning=True))
        self._has_logged_refusal = True
        return True

    def is_needed(self, header: Header, sender: int) -> bool:
        if self._final_digest is None and self.discards_rounds(header.id):
            return False
        return sender not in self.refused_senders and self._is_preferred(header, self.received_id)

    def receive_version(self, encoded: EncodedVersion, sender: int) -> bool:
        """Queue a version with a verified header. Return False if it lacks `required_id`."""
        if encoded.required_id is None:
            self._queue.clear()
        elif encoded.required_id != self.received_id and encoded.base_id not in self._base_ids:
            return False
        self._queue.append((encoded, sender))
        return True

    def install_version(self, version: Version, now: float) -> None:
        if self._is_preferred(version.header, self.version.id):
            held, inherited = self.version.latest_optimizer_state, version.ancestor_state
            if not (held and inherited and held.digest == inherited.digest):
                self._base_ids.clear()
            self._base_ids.append(version.id)
            self.version = version
            self._handle_version(now)

    def encode_version(self, receiver_id: VersionId) -> EncodedVersion:
        encoded = encode_version(self.version, receiver_id)
        if encoded.ancestor_state and receiver_id in self._base_ids:
            return replace(encoded, ancestor_state=None, base_id=receiver_id)
        return encoded

    def poll(self) -> Compute[Version | Log] | None:
        if self._decoding_id or not self._queue:
            return None
        encoded, sender = self._queue.popleft()
        has_base = encoded.base_id in self._base_ids
        if not has_base and encoded.required_id not in (None, self.version.id):
            # The final certificate arrived while the parent was decoded, so that was not installed.
            self._queue.clear()
            return None
        self._decoding_id = encoded.header.id
        run = partial(_try_decoding, encoded, self.version)
        return Compute("vectors", run, partial(self._finish_decoding, sender))

    def _is_preferred(self, header: Header, held_id: VersionId) -> bool:
        if self._final_digest is None:
            return header.id > held_id
        return header.digest == self._final_digest != self.version.header.digest

    def _finish_decoding(self, sender: int, result: Version | Log, now: float) -> None:
        self._decoding_id = None
        if isinstance(result, Version):
            self.install_version(result, now)
        else:
            self._queue.clear()
            self.refused_senders.add(sender)
            self._log(result)


def _try_decoding(encoded: EncodedVersion, current: Version) -> Version | Log:
    try:
        return decode_version(encoded, current)
    except ValueError as error:
        return Log("invalid_version", str(error), is_warning=True)
