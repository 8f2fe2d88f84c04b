"""The job-wide definition of how columns become model inputs."""

import hashlib
import itertools
from typing import Final, Literal

import msgspec

# The versions differ in the canonical text of keys. A stored encoding keeps its version.
EncodingVersion = Literal[1, 2, 3, 4]
ENCODING_VERSION: Final = 4
# Sine and cosine of the phase within each period: the time of day and the time of week.
TIMESTAMP_PERIODS_SECONDS = (86_400, 604_800)


class NumericFeature(msgspec.Struct, frozen=True, kw_only=True):
    """A column encoded as `(transform(value) - center) / scale`.

    Attributes:
        asinh_scale: If set, `transform(value)` is `asinh(value / asinh_scale)`, which is
            logarithmic for large values. Otherwise `transform` is the identity.
        null_value: The encoded value of a null.
        has_null_indicator: Whether a second input is 1 for a null and 0 otherwise.
    """

    name: str
    center: float = 0.0
    scale: float = 1.0
    asinh_scale: float | None = None
    null_value: float = 0.0
    has_null_indicator: bool = False


class TimestampFeature(msgspec.Struct, frozen=True, kw_only=True):
    """A column encoded as its phases in `TIMESTAMP_PERIODS_SECONDS`; a null gives zeros."""

    name: str
    has_null_indicator: bool = False


class CategoricalFeature(msgspec.Struct, frozen=True, kw_only=True):
    """A column encoded as an index into its own range of `bucket_count` buckets.

    Attributes:
        key_digests: If not empty, the sorted digests of the keys that have their own buckets.
            Other keys are hashed into the remaining buckets.
        hash_key: `DataConfig.hash_key`. If unset, it is no part of the fingerprint.
    """

    name: str
    bucket_count: int
    key_digests: tuple[int, ...] = ()
    hash_key: str | msgspec.UnsetType = msgspec.UNSET

    @property
    def hashed_bucket_count(self) -> int:
        return self.bucket_count - len(self.key_digests)


class FeatureEncoding(msgspec.Struct, frozen=True, kw_only=True):
    """Everything that is needed to encode a file for training or prediction.

    `Batch.numeric` holds the inputs of `numeric_features`, then those of `timestamp_features`.
    The bucket ranges of `categorical_features` are consecutive.

    Attributes:
        positive_rate: The mean label under the weighting of the job's objective.
        effective_row_count: The number of equally weighted rows whose mean has the same variance.
        clip_limit: If set, the largest magnitude of an encoded numeric value.
    """

    format_version: EncodingVersion = ENCODING_VERSION
    label: str
    positive_rate: float
    effective_row_count: float = 1.0
    clip_limit: float | None = None
    numeric_features: tuple[NumericFeature, ...] = ()
    timestamp_features: tuple[TimestampFeature, ...] = ()
    categorical_features: tuple[CategoricalFeature, ...] = ()

    @property
    def numeric_count(self) -> int:
        """The number of columns of `Batch.numeric`."""
        return len(self.list_numeric_inputs())

    @property
    def categorical_count(self) -> int:
        """The number of columns of `Batch.categorical`."""
        return len(self.categorical_features)

    @property
    def bucket_count(self) -> int:
        """The size of the table that `Batch.categorical` indexes."""
        return sum(feature.bucket_count for feature in self.categorical_features)

    def list_bucket_offsets(self) -> list[int]:
        """Return the first bucket of each categorical column."""
        counts = (feature.bucket_count for feature in self.categorical_features)
        return list(itertools.accumulate(counts, initial=0))[:-1]

    def list_numeric_inputs(self) -> list[tuple[str, int]]:
        """Return the feature of each column of `Batch.numeric`, and its index in that feature."""
        phase_count = 2 * len(TIMESTAMP_PERIODS_SECONDS)
        groups = (self.numeric_features, 1), (self.timestamp_features, phase_count)
        return [
            (feature.name, index)
            for features, input_count in groups
            for feature in features
            for index in range(input_count + feature.has_null_indicator)
        ]

    def get_column_names(self) -> list[str]:
        """Return the normalized names of the feature columns."""
        groups = (self.numeric_features, self.timestamp_features, self.categorical_features)
        return [feature.name for group in groups for feature in group]

    def compute_fingerprint(self) -> str:
        """Return a digest that differs between any two different encodings."""
        return hashlib.sha256(msgspec.json.encode(self)).hexdigest()[:32]
