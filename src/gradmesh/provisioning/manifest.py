"""The manifest, which fixes a job for all its workers, and the amendments to its membership."""

from functools import cached_property
from typing import Any, Literal, TypeVar

import msgspec
from msgspec import Struct

from gradmesh.data.config import RowIdentity
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.shard_fingerprint import ShardFingerprint
from gradmesh.data.shard_id import ShardLocation
from gradmesh.decoding import create_checked_decoder
from gradmesh.job import Job
from gradmesh.migration.jobs import convert_manifest
from gradmesh.protocol import (
    MIN_LARGE_SIZE,
    Amendment,
    Member,
    ProtocolSettings,
    Site,
    TensorProfile,
    TrackingConfig,
)
from gradmesh.training.probe import Probe
from gradmesh.training.validation_limits import ShardSummary, compute_loss_tolerance
from gradmesh.transport.certificates import Authority, sign_bytes, verify_signature
from gradmesh.transport.handshake import Hello

# The range of protocol versions that this release can use.
MIN_PROTOCOL_VERSION, PROTOCOL_VERSION = 5, 5
# A share of 64 bits then has at most 512 kB.
_MAX_SMALL_MODEL_SIZE = 2**16


class Manifest(Struct, frozen=True, kw_only=True, dict=True):
    """Everything about a job that its workers must agree on.

    Attributes:
        row_counts: The size of each member's shard at provisioning, which fixes the row weighting.
        tensors: As in `ProtocolSettings`.
        input_moments: The mean and the mean square of each numeric input.
        model_layout: The fingerprint of the model's tensors.
        bucket_frequencies: They fix the units of the tracker. Without them, it has the model's.
        runs_all_rounds: As in `ProtocolSettings`. A run with a fault file sets it.
        initial_digest: That of the parameters from `model.initial`, which each kit has.
        row_digests: See `compute_row_digest`. Manifests of 0.4.0 and earlier have none.
        content_digests: As in `ShardStatistics`. Manifests of 0.6.0 and earlier have none.
        loss_scale: The ratio of a custom model's validation loss to the log loss.
        owned_buckets: The result of `find_owned_buckets`, for a built-in model.
        has_private_inputs: Whether a numeric input varies mostly in one shard. It has no owner.
        has_buffers: Whether the model is a PyTorch module with floating-point buffers.
        row_identity: It selects the validation rows. Manifests of 0.5.0 and earlier have none.
        fixed_keys: The keys whose change a factory's own optimizer or scheduler would not follow.
            Manifests of 0.5.0 and earlier have None.
        mean_weight: The result of `compute_common_mean_weight`.
        trainer_version: As for `TorchTrainer.select_version`.
        probe: It identifies a factory's code. Manifests of 0.6.0 and earlier have none.
        gossip_job: The tables from which `job` was converted, if an earlier release signed them.
    """

    format_version: Literal[4] = 4
    job_id: str
    job: Job
    sites: tuple[Site, ...]
    members: tuple[Member, ...]
    row_counts: tuple[int, ...]
    encoding: FeatureEncoding
    tensors: tuple[TensorProfile, ...] = ()
    input_moments: tuple[tuple[float, float], ...] = ()
    model_layout: str
    bucket_frequencies: dict[int, float] = {}
    runs_all_rounds: bool = False
    shard_fingerprints: tuple[ShardFingerprint, ...] = ()
    shard_locations: tuple[ShardLocation, ...] = ()
    initial_digest: bytes = b""
    row_digests: tuple[str, ...] = ()
    content_digests: tuple[str, ...] = ()
    loss_scale: float = 1.0
    owned_buckets: tuple[bytes, ...] = ()
    has_private_inputs: bool = False
    has_buffers: bool = False
    row_identity: RowIdentity | None = None
    fixed_keys: tuple[str, ...] | None = None
    mean_weight: float | None = None
    trainer_version: int = 1
    probe: Probe | None = None
    gossip_job: dict[str, Any] | None = None

    @cached_property
    def _total_row_count(self) -> int:
        return sum(self.row_counts)

    def create_protocol_settings(self) -> ProtocolSettings:
        return msgspec.structs.replace(
            self.job.create_protocol_settings(),
            runs_all_rounds=self.runs_all_rounds,
            tensors=self.tensors,
            has_row_owners=bool(self.owned_buckets) and not self.has_private_inputs,
            owned_rows=self.owned_buckets,
            tracking=self._resolve_tracking(),
            validation_tolerance=self._compute_validation_tolerance(),
            loss_scale=self.loss_scale,
            positive_rate=self.encoding.positive_rate,
        )

    def summarize_shards(self) -> list[ShardSummary]:
        """Describe each provisioned shard that has rows."""
        rate, weights = self.encoding.positive_rate, self.compute_objective_weights().values()
        return [
            ShardSummary(
                weight,
                row_count,
                min(max(rate + member.label_deviation / weight, 0), 1),
                member.row_weight,
            )
            for member, weight, row_count in zip(
                self.members, weights, self.row_counts, strict=True
            )
            if row_count
        ]

    def _resolve_tracking(self) -> TrackingConfig:
        """With under 64 bits, a large gradient rounds away the smaller values of its block."""
        size = sum(tensor.row_count * tensor.width for tensor in self.tensors)
        if self.job.model.factory and (self.has_buffers or 0 < size <= _MAX_SMALL_MODEL_SIZE):
            return msgspec.structs.replace(self.job.tracking, share_bits=64)
        if self.job.model.kind == "external" and not self.job.tracking.share_bits:
            # Its features may be unscaled. Each row of a table has its own exponent.
            table_size = sum(t.row_count * t.width for t in self.tensors if t.is_sparse)
            return msgspec.structs.replace(
                self.job.tracking,
                share_bits=32 if size - table_size > _MAX_SMALL_MODEL_SIZE else 64,
                table_bits=self.job.tracking.table_bits
                or (16 if table_size >= MIN_LARGE_SIZE else 64),
            )
        if not self.job.tracking.share_bits and 0 < size <= _MAX_SMALL_MODEL_SIZE:
            # 16 bits leave a step over 1e-6 from the mean gradient. Earlier jobs keep those.
            bits: Literal[32] | None = 32 if self.trainer_version > 1 else None
            return msgspec.structs.replace(self.job.tracking, share_bits=bits)
        return self.job.tracking

    def _compute_validation_tolerance(self) -> float:
        training, model = self.job.training, self.job.model
        if not training.early_stopping:
            return 0.0
        is_convex = model.kind == "logistic" and model.factory is None
        input_count = self.encoding.numeric_count + self.encoding.bucket_count
        return self.loss_scale * compute_loss_tolerance(
            self.summarize_shards(),
            training.validation_fraction,
            is_convex=is_convex,
            parameters_per_row=input_count / self.encoding.effective_row_count,
        )

    def create_hello(self) -> Hello:
        feature_schema = self.encoding.compute_fingerprint()
        return Hello(
            PROTOCOL_VERSION, self.job_id, self.model_layout, feature_schema, MIN_PROTOCOL_VERSION
        )

    def compute_objective_weight(self, row_count: int) -> float:
        """Return the weight of a worker with `row_count` rows. The original members average 1."""
        if self.job.data.weighting == "workers":
            return 1.0
        return row_count * len(self.row_counts) / self._total_row_count

    def compute_objective_weights(self) -> dict[int, float]:
        return dict(enumerate(map(self.compute_objective_weight, self.row_counts)))

    def find_shards_with_rows(self) -> dict[int, bool]:
        """Return whether each original member has rows. An external job's shards are unknown."""
        return dict(enumerate(map(bool, self.row_counts))) if any(self.row_counts) else {}


class AmendmentRecord(Struct, frozen=True, kw_only=True):
    """What the authority signs for a change. "add" and "update" describe a shard."""

    format_version: Literal[1] = 1
    amendment: Amendment
    row_count: int = 0
    # The shard's own count. `row_count` of an "add" is relative to the members' growth.
    shard_row_count: int = 0
    shard_fingerprint: ShardFingerprint = ()
    row_digest: str = ""
    shard_location: ShardLocation = ShardLocation()
    content_digest: str = ""


class _SignedDocument(Struct):
    signature: bytes
    content: msgspec.Raw


_decode_signed_document = create_checked_decoder(msgspec.json.Decoder(_SignedDocument))

DocumentType = TypeVar("DocumentType", Manifest, AmendmentRecord)
_SIGNATURE_DOMAINS = {Manifest: "manifest", AmendmentRecord: "amendment"}


def sign_document(authority: Authority, document: Manifest | AmendmentRecord) -> bytes:
    """Return one line of JSON with `document` and its signature."""
    content = msgspec.json.encode(document)
    signature = sign_bytes(authority, _SIGNATURE_DOMAINS[type(document)], content)
    return msgspec.json.encode(_SignedDocument(signature, msgspec.Raw(content)))


def verify_document(
    authority_pem: bytes, signed_document: bytes, document_type: type[DocumentType]
) -> DocumentType:
    """Invert `sign_document`, or raise ValueError."""
    signed = _decode_signed_document(signed_document)
    domain, content = _SIGNATURE_DOMAINS[document_type], bytes(signed.content)
    if not verify_signature(authority_pem, domain, content, signed.signature):
        raise ValueError(f"the signature of the {domain} is not from this job's authority")
    if document_type is Manifest:
        content = msgspec.json.encode(convert_manifest(msgspec.json.decode(content)))
    return msgspec.json.decode(content, type=document_type)
