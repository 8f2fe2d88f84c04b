"""Kits: the files with which a worker, or the operator, takes part in a job.

The output directory of `provision` is the operator's kit. It has the workers' kits as
subdirectories, and the authority's private key, which is in none of them.
"""

import logging
import os
import stat
from contextlib import suppress
from dataclasses import dataclass
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

from gradmesh.data.shard_fingerprint import ShardFingerprint
from gradmesh.data.shard_id import ShardLocation
from gradmesh.errors import InputError, ReadError
from gradmesh.paths import path_exists, read_file
from gradmesh.protocol import Amendment, Membership
from gradmesh.provisioning.initial_model import link_initial_parameters
from gradmesh.provisioning.manifest import AmendmentRecord, Manifest, verify_document
from gradmesh.provisioning.topology import is_single_machine
from gradmesh.storage.counter import mark_first_start
from gradmesh.storage.files import FileWriter, write_atomically
from gradmesh.transport.certificates import Credentials, get_identity, load_private_key

MANIFEST_FILE_NAME = "manifest.json"
AUTHORITY_FILE_NAME = "authority.pem"
AUTHORITY_KEY_FILE_NAME = "authority-key.pem"
AMENDMENTS_FILE_NAME = "amendments.jsonl"
CERTIFICATE_FILE_NAME = "certificate.pem"
PRIVATE_KEY_FILE_NAME = "private-key.pem"
PRIVATE_MODE = 0o600
_PUBLIC_MODE = 0o644

_logger = logging.getLogger(__name__)


class SignedShard(NamedTuple):
    """What identifies a worker's shard. A field that was not signed is empty."""

    fingerprint: ShardFingerprint
    location: ShardLocation
    row_digest: str


@dataclass(frozen=True)
class Kit:
    """A kit's verified content. `index` is None for the operator. `directory` is its source."""

    index: int | None
    credentials: Credentials
    manifest: Manifest
    signed_manifest: bytes
    signed_amendments: tuple[bytes, ...] = ()
    directory: Path | None = None

    def create_membership(self) -> Membership:
        authority_pem = self.credentials.authority_pem
        return create_membership(self.manifest, authority_pem, self.signed_amendments)

    def get_row_count(self, index: int) -> int:
        """Return the row count with which a worker was provisioned or added."""
        if index < len(self.manifest.row_counts):
            return self.manifest.row_counts[index]
        return next(r.row_count for r in self.list_records() if r.amendment.member.index == index)

    def get_content_digest(self, index: int) -> str:
        """Return that of the shard with which a worker was provisioned or added."""
        if index < len(self.manifest.content_digests):
            return self.manifest.content_digests[index]
        records = self.list_records()
        return next(r.content_digest for r in records if r.amendment.member.index == index)

    def list_records(self) -> list[AmendmentRecord]:
        authority_pem = self.credentials.authority_pem
        return [verify_document(authority_pem, s, AmendmentRecord) for s in self.signed_amendments]

    def get_signed_shards(self, *, with_former_members: bool = False) -> dict[int, SignedShard]:
        """Return the latest description of each member's shard, by worker index."""
        manifest = self.manifest
        fields = manifest.shard_fingerprints, manifest.shard_locations, manifest.row_digests
        shards = {
            member.index: SignedShard(fingerprint or (), location or ShardLocation(), digest or "")
            for member, fingerprint, location, digest in zip_longest(manifest.members, *fields)
        }
        for record in self.list_records():
            if record.amendment.action in ("add", "update"):
                shards[record.amendment.member.index] = SignedShard(
                    record.shard_fingerprint, record.shard_location, record.row_digest
                )
        indexes = shards if with_former_members else self.create_membership().members
        return {index: shards[index] for index in indexes}


def get_worker_kit_directory(kits_directory: Path, index: int) -> Path:
    return kits_directory / f"worker-{index}"


def write_kit(directory: Path, kit: Kit, write_file: FileWriter = write_atomically) -> None:
    """Write the manifest last, so that a kit that has one is complete."""
    credentials = kit.credentials
    write_file(directory / PRIVATE_KEY_FILE_NAME, credentials.private_key_pem, PRIVATE_MODE)
    write_file(directory / CERTIFICATE_FILE_NAME, credentials.certificate_pem, _PUBLIC_MODE)
    # A marker would outlast a first start on another machine. An only worker needs it to start.
    members = kit.manifest.members
    if kit.index is not None and (
        is_single_machine(members) or (kit.index, len(members)) == (0, 1)
    ):
        mark_first_start(kit.manifest.job_id, kit.index)
    if kit.signed_amendments:
        write_amendments(directory, kit.signed_amendments)
    if kit.manifest.initial_digest and kit.directory and kit.directory != directory:
        link_initial_parameters(kit.directory, directory)
    write_manifest(directory, kit, write_file)


def write_manifest(directory: Path, kit: Kit, write_file: FileWriter = write_atomically) -> None:
    write_file(directory / AUTHORITY_FILE_NAME, kit.credentials.authority_pem, _PUBLIC_MODE)
    mode = PRIVATE_MODE if kit.manifest.job.data.hash_key else _PUBLIC_MODE
    write_file(directory / MANIFEST_FILE_NAME, kit.signed_manifest, mode)


def write_amendments(directory: Path, signed_amendments: tuple[bytes, ...]) -> None:
    write_atomically(directory / AMENDMENTS_FILE_NAME, b"\n".join(signed_amendments) + b"\n")


def update_amendments(directory: Path, signed_amendments: tuple[bytes, ...]) -> None:
    """Write them, unless the file already begins with them."""
    if read_amendments(directory)[: len(signed_amendments)] != signed_amendments:
        write_amendments(directory, signed_amendments)


def read_amendments(directory: Path) -> tuple[bytes, ...]:
    path = directory / AMENDMENTS_FILE_NAME
    return tuple(read_kit_file(path).splitlines()) if path_exists(path) else ()


def read_manifest(directory: Path) -> Manifest:
    """Return the manifest of a kit or a state directory."""
    path = directory / MANIFEST_FILE_NAME
    signed_manifest = read_kit_file(path)
    try:
        authority_pem = read_kit_file(directory / AUTHORITY_FILE_NAME)
        return verify_document(authority_pem, signed_manifest, Manifest)
    except ValueError as error:
        raise InputError(
            f"{path}: {error}; copy the unchanged kit again, and use the gradmesh release that "
            "wrote it or a later one"
        ) from None


def load_kit(directory: Path) -> Kit:
    manifest = read_manifest(directory)
    credentials = Credentials(
        read_kit_file(directory / AUTHORITY_FILE_NAME),
        read_kit_file(directory / CERTIFICATE_FILE_NAME),
        read_private_key(directory / PRIVATE_KEY_FILE_NAME),
    )
    signed_manifest = read_kit_file(directory / MANIFEST_FILE_NAME)
    try:
        index = get_identity(credentials.certificate_pem).index
        amendments = read_amendments(directory)
        kit = Kit(index, credentials, manifest, signed_manifest, amendments, directory.absolute())
        kit.create_membership()
        load_private_key(credentials)
    except ValueError as error:
        raise InputError(f"{directory}: the kit is damaged: {error}; copy it again") from None
    return kit


def read_private_key(path: Path) -> bytes:
    """Return a key that only its owner can access. A copy or an archive may have lost its mode.

    A read-only mount, such as a Kubernetes secret, belongs to root and needs a wider mode.
    """
    content, mode = read_kit_file(path), stat.S_IMODE(path.stat().st_mode)
    if os.statvfs(path).f_flag & os.ST_RDONLY:
        if mode & stat.S_IROTH:
            message = "%s has mode %04o, so every user can read this key; mount it with mode 0440"
            _logger.warning(message, path, mode)
    elif mode & (stat.S_IRWXG | stat.S_IRWXO):
        with suppress(OSError):
            path.chmod(mode & PRIVATE_MODE)
        if stat.S_IMODE(path.stat().st_mode) & ~PRIVATE_MODE:
            raise InputError(
                f"{path} has mode {mode:04o}, so other users can access this private key, and the "
                "mode cannot be changed from here; make this user its owner, with mode 0600"
            )
        _logger.warning(
            "%s had mode %04o and is now private; if another user may have read it, revoke it",
            path,
            mode,
        )
    return content


def read_kit_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise ReadError(
            f"{path}: {error.strerror}; name a complete kit from `gradmesh provision`", error
        ) from None


def read_membership(directory: Path, signed_amendments: tuple[bytes, ...]) -> Membership:
    """Apply amendments to the manifest of a kit or a state directory."""
    manifest = read_manifest(directory)
    authority_pem = read_file(directory / AUTHORITY_FILE_NAME)
    return create_membership(manifest, authority_pem, signed_amendments)


def create_membership(
    manifest: Manifest, authority_pem: bytes, signed_amendments: tuple[bytes, ...]
) -> Membership:
    def verify_amendment(signed: bytes) -> Amendment:
        record = verify_document(authority_pem, signed, AmendmentRecord)
        if record.amendment.action == "add":
            weight = manifest.compute_objective_weight(record.row_count)
            membership.objective_weights[record.amendment.member.index] = weight
            # A `row_count` of 0 can also mean that the operator did not describe the shard.
            if record.row_count or not weight:
                membership.has_rows[record.amendment.member.index] = record.row_count > 0
        return record.amendment

    membership = Membership(manifest.sites, manifest.members, verify_amendment)
    membership.objective_weights = manifest.compute_objective_weights()
    membership.has_rows = manifest.find_shards_with_rows()
    membership.apply_amendments(signed_amendments)
    return membership
