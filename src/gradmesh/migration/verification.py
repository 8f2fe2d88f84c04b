"""Decides whether another worker's start checkpoint can be trusted."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeGuard

import msgspec
import numpy as np
from msgspec import Struct

from gradmesh.migration.checkpoints import extract_version, write_start_checkpoint
from gradmesh.migration.context import JobContext
from gradmesh.migration.memory_store import MemoryStore
from gradmesh.migration.versions import GossipVersion, Header, SignedVersion, Version
from gradmesh.protocol import (
    Checkpoint,
    Owner,
    Rosters,
    Signer,
    Store,
    StoredState,
    count_attackers,
    create_mask,
    read_checkpoint,
    write_checkpoint,
)

_SIGNED_FIELD_COUNT = Header.__struct_fields__.index("signature")
# The relative difference that two gossip versions may have: journal/start-checkpoints.md.
_GOSSIP_TOLERANCE = 0.5
_FINAL_GOSSIP_TOLERANCE = 1e-3


class _Vote(Struct, array_like=True):
    index: int
    term: int
    version: tuple[int, int, int]
    round: int
    nonce: int
    total: Any
    parent: int
    signature: bytes


@dataclass(frozen=True)
class StartVerifier:
    """`owner` gives the shape of the model."""

    context: JobContext
    owner: Owner
    signer: Signer

    def verify_offer(
        self, read_own_version: Callable[[], Version | None], checkpoint: Checkpoint
    ) -> None:
        """Raise ValueError unless it may replace this worker's log.

        A gossip version starts a defended job only if a quorum has compared it with their own.
        """
        version = self.verify_checkpoint(checkpoint)
        if not needs_comparison(version, self.context):
            return
        own = read_own_version()
        if isinstance(own, GossipVersion):
            is_confirmed = _is_similar(version, own, self.owner)
        else:
            # A final one needs no vote.
            is_confirmed = not version.is_final
        if not is_confirmed:
            raise ValueError(
                f"the unsigned model that worker {version.index} stored in round {version.round} "
                "is not similar to this worker's"
            )

    def verify_checkpoint(self, checkpoint: Checkpoint) -> Version:
        """Raise ValueError unless it is the conversion of a version with all due signatures."""
        version, context, store = extract_version(checkpoint), self.context, MemoryStore()
        if not 0 <= version.membership_version <= context.membership.version:
            raise ValueError(f"the migrated model follows amendment {version.membership_version}")
        if isinstance(version, SignedVersion):
            self._verify_signatures(version)
            version.check_digest()
        elif not context.manifest.gossip_job:
            raise ValueError("the migrated model is not signed")
        expected = write_start_checkpoint(store, version, self.owner, context)
        if write_checkpoint(store, checkpoint) != expected:
            raise ValueError("the checkpoint is not the conversion of the migrated model")
        return version

    def _verify_signatures(self, version: SignedVersion) -> None:
        header, settings = version.header, self.context.settings
        rosters = Rosters(
            self.context.membership, settings.seed, is_defended=settings.influence.enabled
        )
        roster, content = rosters.get_roster(header.term), version.header_fields
        signatures = dict(header.cosignatures)
        signatures = {i: signatures.get(i, b"") for i in roster.list_cosigners(header.term)}
        results = [
            self._has_signature(index, "Header", content[:_SIGNED_FIELD_COUNT], signature)
            for index, signature in [
                (roster.get_leader(header.term), header.signature),
                *signatures.items(),
            ]
        ]
        if not results[0] or sum(results) < roster.signature_count:
            raise ValueError(f"version {header.number} is not signed by the roots of its term")
        if version.final_votes is None:
            return
        expected = header.term, (header.term, header.number, int.from_bytes(header.signature[:8]))
        votes = msgspec.convert(version.final_votes, list[_Vote])
        voter_mask = create_mask(
            vote.index
            for vote, fields in zip(votes, version.final_votes, strict=True)
            if (vote.term, vote.version) == expected
            and self._has_signature(vote.index, "Entry", fields[:-1], vote.signature)
        )
        if not (header.is_proposal and roster.is_quorum(voter_mask)):
            raise ValueError(f"no quorum has acknowledged version {header.number} as final")

    def _has_signature(self, index: int, domain: str, fields: list[Any], signature: bytes) -> bool:
        return self.signer.verify(index, domain, msgspec.msgpack.encode(fields), signature)


def remove_forged_states(
    states: Iterable[tuple[StoredState, Checkpoint | None]], context: JobContext, signer: Signer
) -> Iterator[StoredState]:
    """Filter the states of a run. Each comes with the result of `attach_start_checkpoint`."""
    unsigned: list[tuple[StoredState, GossipVersion]] = []
    for state, checkpoint in states:
        with suppress(ValueError):
            verifier = StartVerifier(context, state.hard_state.owner, signer)
            version = verifier.verify_checkpoint(checkpoint) if checkpoint else None
            if needs_comparison(version, context):
                unsigned.append((state, version))
            else:
                yield state
    attacker_count = count_attackers(len(context.membership.members))
    unsigned.sort(key=lambda item: item[0].base.index, reverse=True)
    # Only the newest one is used. It needs the confirmation of an honest worker.
    for offset, (state, version) in enumerate(unsigned):
        owner = state.hard_state.owner
        if sum(_is_similar(version, other, owner) for _, other in unsigned) > attacker_count:
            yield from (state for state, _ in unsigned[offset:])
            return


def attach_start_checkpoint(
    store: Store, state: StoredState
) -> tuple[StoredState, Checkpoint | None]:
    """Attach None unless the log consists of one."""
    base = state.hard_state.base
    return state, read_checkpoint(store, base) if base and not state.head.entry.term else None


def needs_comparison(version: Version | None, context: JobContext) -> TypeGuard[GossipVersion]:
    """Return whether it is unsigned, in a job that tolerates attackers."""
    attacker_count = count_attackers(len(context.membership.members))
    is_defended = context.settings.influence.enabled and attacker_count > 0
    return is_defended and isinstance(version, GossipVersion)


@np.errstate(over="ignore", invalid="ignore")
def _is_similar(version: GossipVersion, reference: GossipVersion, owner: Owner) -> bool:
    """Return whether `version` is near `reference`, and claims little more progress."""
    if len(version.model) != len(reference.model):
        return False
    model, expected = (np.frombuffer(item.model, owner.dtype) for item in (version, reference))
    tolerance = _FINAL_GOSSIP_TOLERANCE if version.is_final else _GOSSIP_TOLERANCE
    return bool(
        np.linalg.norm(model - expected) <= tolerance * np.linalg.norm(expected)
        and version.round <= (1 + _GOSSIP_TOLERANCE) * (reference.round + 1)
        and version.position <= (1 + _GOSSIP_TOLERANCE) * (reference.position + 1)
    )
