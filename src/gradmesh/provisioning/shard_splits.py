"""Tells files that have moved from a member's shard to a new worker from files that were copied."""

import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from gradmesh.data.shard_fingerprint import (
    ShardFingerprint,
    compute_overlap,
    compute_shard_fingerprint,
    find_digests,
)
from gradmesh.data.shard_id import read_shard_id
from gradmesh.data.shards import list_data_files
from gradmesh.errors import InputError
from gradmesh.provisioning.kit import SignedShard


def find_local_shard(shard: SignedShard) -> Path | None:
    """Return the signed path, if this machine has that very shard there."""
    path = Path(os.fsdecode(shard.location.path))
    with suppress(InputError):
        if shard.location.id and read_shard_id(path) == shard.location.id:
            return path
    return None


def find_split_shards(
    fingerprint: ShardFingerprint,
    data_path: Path | None,
    shards: Mapping[int, SignedShard],
    known_paths: Mapping[int, Path],
) -> dict[int, Path]:
    """Return the paths of the members' `shards` that have lost signed files to a new shard.

    Args:
        fingerprint: That of the new shard, which is at `data_path` if this machine has it.

    Raises:
        InputError: The new shard has most files of a member that may still have them.
    """
    digests, split_paths = set(fingerprint), {}
    if data_path:
        signed_digests = {digest for shard in shards.values() for digest in shard.fingerprint}
        digests |= find_digests(list_data_files(data_path), signed_digests) if digests else set()
    for index, shard in shards.items():
        if not (common_digests := digests.intersection(shard.fingerprint)):
            continue
        overlap = compute_overlap(shard.fingerprint, common_digests)
        if path := known_paths.get(index) or find_local_shard(shard):
            files = list_data_files(path)
            if find_digests(files, common_digests) != common_digests:
                split_paths[index] = path
                overlap = compute_overlap(compute_shard_fingerprint(files), digests)
        if overlap > 0.5:
            raise InputError(
                f"the new worker has the shard of worker {index}, or most of it; name another "
                f"shard, or remove worker {index} first. If these files have moved out of its "
                "shard, first sign the remainder with `gradmesh members update`"
            )
    return split_paths
