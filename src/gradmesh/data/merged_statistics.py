"""Merges the statistics of all shards into the job's encoding."""

import math
import re
from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np

from gradmesh.data import keys
from gradmesh.data.column_names import (
    is_index_name,
    is_key_name,
    is_quantity_name,
    is_recurring_name,
    is_row_name,
)
from gradmesh.data.config import DataConfig, RowIdentity
from gradmesh.data.distribution import (
    Distribution,
    compute_bin_centers,
    fit_scaling,
    merge_distributions,
)
from gradmesh.data.encoding import (
    CategoricalFeature,
    EncodingVersion,
    FeatureEncoding,
    NumericFeature,
    TimestampFeature,
)
from gradmesh.data.frequencies import estimate_frequencies, has_frequent_collision
from gradmesh.data.profiling import ColumnKind, ColumnStatistics
from gradmesh.data.row_identity import choose_identity, find_named_identifiers
from gradmesh.data.statistics import ShardStatistics, build_schema_error
from gradmesh.errors import InputError

CLIP_LIMIT = 10.0
_MIN_BUCKETS_PER_KEY = 3.5
_MAX_BUCKET_INDEX = 2**31 - 1
_MIN_ROW_NUMBER_COUNT = 10
_MIN_ROW_IDENTIFIER_COUNT = 1000
# Accidental copies of a row repeat its identifier fewer times than this.
_MIN_RECURRING_ROW_COUNT = 5
# Spreadsheets count days from 1900. These are the years 1982, 1908 and 2064.
_MIN_SERIAL_DATE, _MIN_NAMED_SERIAL_DATE, _MAX_SERIAL_DATE = 30_000, 3000, 60_000
_DATE_NAME = re.compile(r"(^|[^a-z])(date|dob)|date($|[^a-z])|birth")


def merge_statistics(statistics: Sequence[ShardStatistics], config: DataConfig) -> FeatureEncoding:
    """Return the job's encoding. Shards are weighted as they are in the objective."""
    shards, row_weights = _weigh_shards(statistics, config)
    positive_rate = _compute_positive_rate(shards, config)
    version = _get_common_version(shards)
    numeric, timestamps, categorical = [], [], []
    roles = config.get_roles()
    identifiers = find_named_identifiers([shard.sample for shard in shards])
    for name in sorted({name for shard in shards for name in shard.columns}):
        if name not in roles and (name in identifiers or _is_row_number(name, shards)):
            continue
        if (kind := _merge_kinds(name, shards, config)) == "empty":
            continue
        columns = [shard.columns[name] for shard in shards]
        has_nulls = any(column.null_count for column in columns)
        if kind == "numeric":
            feature = NumericFeature(name=name, has_null_indicator=has_nulls)
            merged = merge_distributions([column.distribution for column in columns], row_weights)
            if name not in roles:
                _reject_serial_dates(name, merged, shards[0].path)
                _reject_possible_keys(name, columns, shards[0].path)
            unscaled = msgspec.structs.replace(feature, null_value=merged.mean)
            numeric.append(fit_scaling(feature, merged) if config.standardize else unscaled)
        elif kind == "timestamp":
            timestamps.append(TimestampFeature(name=name, has_null_indicator=has_nulls))
        elif kind == "categorical":
            sketch = keys.merge_sketches([column.key_sketch for column in columns], version)
            if name in roles or not _is_row_identifier(name, shards, sketch):
                categorical.append(_allocate_buckets(name, columns, sketch, config))
    encoding = FeatureEncoding(
        format_version=version,
        label=config.label,
        positive_rate=positive_rate,
        effective_row_count=_compute_effective_row_count(shards, config, positive_rate),
        clip_limit=CLIP_LIMIT if config.standardize else None,
        numeric_features=tuple(numeric),
        timestamp_features=tuple(timestamps),
        categorical_features=tuple(categorical),
    )
    if not encoding.get_column_names():
        raise InputError(f"{shards[0].path}: no feature column; add one, or shorten data.ignore")
    if encoding.bucket_count > _MAX_BUCKET_INDEX:
        raise InputError("the total bucket count exceeds 2**31 - 1; lower data.max_bucket_count")
    return encoding


def detect_row_identity(
    statistics: Sequence[ShardStatistics], config: DataConfig, encoding: FeatureEncoding
) -> RowIdentity:
    shards = [shard for shard in statistics if shard.row_count]
    unique_keys = [
        name
        for name, column in shards[0].columns.items()
        if column.kind == "categorical" and name not in encoding.get_column_names()
        if not _is_row_number(name, shards) or (is_key_name(name) and not column.decrease_count)
    ]
    return choose_identity([shard.sample for shard in shards], config, encoding, unique_keys)


def compute_common_mean_weight(
    statistics: Sequence[ShardStatistics], config: DataConfig
) -> float | None:
    """Return None unless the weights of different shards are comparable."""
    if config.weight_column is None or config.weighting == "workers":
        return None
    return sum(s.weight_sum for s in statistics) / sum(s.row_count for s in statistics)


def compute_row_weight(shards: Sequence[ShardStatistics], job_rate: float) -> float:
    """Return the factor by which row weights multiply the variance of the shards' gradients."""
    variances = [shard.compute_label_variances(job_rate) for shard in shards if shard.row_count]
    weighted, unweighted = map(math.fsum, zip(*variances, strict=True))
    return weighted / unweighted


def merge_frequencies(
    statistics: Sequence[ShardStatistics], config: DataConfig, encoding: FeatureEncoding
) -> dict[int, float]:
    """Return the frequency of each bucket that is not rare, by its index in `Batch.categorical`."""
    shards, row_weights = _weigh_shards(statistics, config)
    total_weight = _sum_weights(shards, row_weights)
    row_weights = [weight / total_weight for weight in row_weights]
    frequencies: dict[int, float] = {}
    offsets = encoding.list_bucket_offsets()
    for feature, offset in zip(encoding.categorical_features, offsets, strict=True):
        counts = [shard.columns[feature.name].key_counts for shard in shards]
        estimates = estimate_frequencies(feature, counts, row_weights, encoding.format_version)
        frequencies |= {offset + bucket: value for bucket, value in estimates.items()}
    return frequencies


def _get_common_version(shards: Sequence[ShardStatistics]) -> EncodingVersion:
    """Digests of different versions can differ for the same key."""
    oldest = min(shards, key=lambda shard: shard.format_version)
    if any(shard.format_version != oldest.format_version for shard in shards):
        raise InputError(
            f"{oldest.path}: these statistics are from an older release than the others; "
            "run `gradmesh statistics` again with the current release"
        )
    return oldest.format_version


def _weigh_shards(
    statistics: Sequence[ShardStatistics], config: DataConfig
) -> tuple[list[ShardStatistics], list[float]]:
    """Return the shards that have rows, and the relative weight of one profiled row of each."""
    shards = [shard for shard in statistics if shard.row_count]
    return shards, [shard.compute_row_weight(config) for shard in shards]


def _sum_weights(shards: Sequence[ShardStatistics], row_weights: Sequence[float]) -> float:
    return sum(s.profiled_row_count * weight for s, weight in zip(shards, row_weights, strict=True))


def _list_objective_weights(shards: Sequence[ShardStatistics], config: DataConfig) -> list[float]:
    """Return each shard's fraction of the objective, including its row weights."""
    weights = [
        1.0 if config.weighting == "workers" else s.weight_sum or s.row_count for s in shards
    ]
    total_weight = sum(weights)
    return [weight / total_weight for weight in weights]


def _compute_positive_rate(shards: Sequence[ShardStatistics], config: DataConfig) -> float:
    if not shards:
        raise InputError("data.shards: every shard is empty; select files that have rows")
    rates = [shard.positive_rate for shard in shards]
    if set(rates) in ({0}, {1}):
        rows = f"row with a positive {config.weight_column!r}" if config.weight_column else "row"
        raise InputError(
            f"data.shards: column {config.label!r} has the same value in every {rows} of every "
            "shard; training needs both classes, so check data.label"
        )
    return float(np.dot(_list_objective_weights(shards, config), rates))


def _compute_effective_row_count(
    shards: Sequence[ShardStatistics], config: DataConfig, positive_rate: float
) -> float:
    """A sample that keeps all rows of a rare label has almost the precision of the whole data."""
    # A shard that lacks a label does not show the weights of such rows.
    common_weight = compute_row_weight(shards, positive_rate)
    row_counts = [
        shard.row_count
        / (compute_row_weight([shard], positive_rate) if shard.positive_rate % 1 else common_weight)
        for shard in shards
    ]
    return 1 / math.fsum(np.square(_list_objective_weights(shards, config)) / row_counts)


def _is_row_number(name: str, shards: Sequence[ShardStatistics]) -> bool:
    """Detect a saved index. As a feature, it would leak the label of a file sorted by label.

    Raises:
        InputError: The numbers restart within a file, and `name` does not say what they are.
    """
    owners = [shard for shard in shards if name in shard.columns]
    increment_count = sum(shard.columns[name].increment_count for shard in owners)
    pair_count = sum(shard.profiled_row_count - 1 for shard in owners)
    if increment_count < max(_MIN_ROW_NUMBER_COUNT, 0.98 * pair_count):
        return False
    # Concatenated tables restart their index, and sorted rows restart a count for each entity.
    paths = [shard.path for shard in owners if shard.columns[name].decrease_count]
    if not paths or is_index_name(name):
        return True
    if is_quantity_name(name):
        return False
    raise InputError(
        f"{paths[0]}: column {name!r}: the values increase by 1 from row to row, but restart; add "
        "the column to data.ignore if it numbers the rows, or else to data.numeric or "
        "data.categorical"
    )


def _is_row_identifier(
    name: str, shards: Sequence[ShardStatistics], sketch: tuple[int, ...]
) -> bool:
    """Detect a key that never repeats. Its buckets could only memorize the training labels.

    The chunks' counts are exact but miss repetitions between chunks. The sketch covers those, with
    a margin of four standard errors. It saturates in a large job, so shards count their keys too.

    Raises:
        InputError: A few keys recur, or each shard has the same keys once each, and `name` does
            not say what they are.
    """
    columns = [shard.columns[name] for shard in shards]
    row_count = sum(shard.profiled_row_count for shard in shards)
    max_digest_count = 1.05 * keys.estimate_digest_count(row_count)
    # Statistics of release 0.4.0 and earlier ones have no `key_count`.
    key_count = sum(item.key_count or keys.estimate_key_count(item.key_sketch) for item in columns)
    if (
        row_count < _MIN_ROW_IDENTIFIER_COUNT
        or sum(column.chunk_key_count for column in columns) < 0.98 * row_count
        or key_count < 0.75 * row_count
    ):
        return False
    paths = [
        s.path for s in shards if s.columns[name].max_key_row_count >= _MIN_RECURRING_ROW_COUNT
    ]
    if paths and not is_index_name(name):
        raise InputError(
            f"{paths[0]}: column {name!r}: almost every row has its own value, but a few values "
            "recur; add the column to data.ignore if those are placeholders or copies, or else to "
            "data.categorical"
        )
    if (job_key_count := keys.estimate_key_count(sketch)) >= 0.75 * min(
        row_count, max_digest_count
    ):
        return True
    # Small shards can draw keys from a large common set without a repetition.
    largest = max(shards, key=lambda shard: shard.profiled_row_count)
    if largest.profiled_row_count < max(_MIN_ROW_IDENTIFIER_COUNT, 0.75 * job_key_count):
        return False
    if is_row_name(name) or is_recurring_name(name):
        return is_row_name(name)
    raise InputError(
        f"{largest.path}: column {name!r}: no value repeats within a shard, but the shards have "
        "values in common; add the column to data.ignore if each site numbers its rows itself, or "
        "to data.categorical if a value means the same in every shard"
    )


def _reject_possible_keys(name: str, columns: Sequence[ColumnStatistics], path: str) -> None:
    """Large quantities rarely repeat, and an identifier has no meaning as a quantity."""
    value_count = sum(column.distribution.weight for column in columns)
    repeat_count = sum(column.long_repeat_count for column in columns)
    is_varying = any(column.distribution.variance for column in columns)
    if 2 * repeat_count > value_count and is_varying and not is_quantity_name(name):
        raise InputError(
            f"{path}: column {name!r}: the values are integers of six or more digits that repeat, "
            "as identifiers do; add the column to data.categorical, data.numeric or data.ignore"
        )


def _reject_serial_dates(name: str, distribution: Distribution, path: str) -> None:
    """As a number, a date would lose its weekly and daily phases and extrapolate a trend."""
    values = compute_bin_centers(distribution)
    minimum = _MIN_NAMED_SERIAL_DATE if _DATE_NAME.search(name) else _MIN_SERIAL_DATE
    if len(values) and minimum <= values.min() and values.max() <= _MAX_SERIAL_DATE:
        raise InputError(
            f"{path}: column {name!r}: all values of the job are in the range of a spreadsheet's "
            "serial dates; write dates like 2024-01-31T13:45:00Z, or add the column to "
            "data.numeric, data.categorical or data.ignore"
        )


def _merge_kinds(name: str, shards: Sequence[ShardStatistics], config: DataConfig) -> ColumnKind:
    paths: dict[ColumnKind | None, str] = {}
    for shard in shards:
        paths.setdefault(shard.columns[name].kind if name in shard.columns else None, shard.path)
    kinds = [kind for kind in paths if kind is not None and kind != "empty"]
    if not kinds:
        return "empty"
    if "boolean" in kinds and {"numeric", "categorical"}.intersection(kinds):
        kinds.remove("boolean")
    kind = kinds[0]
    if None in paths:
        raise build_schema_error(name, paths[kind], paths[None])
    if len(kinds) > 1:
        raise InputError(
            f"column {name!r} is {kind} in {paths[kind]} but {kinds[1]} in {paths[kinds[1]]}; "
            "use one type, or add the column to data.categorical, data.numeric or data.ignore"
        )
    if kind == "categorical" and config.categorical is not None and name not in config.get_roles():
        raise InputError(
            f"{paths[kind]}: column {name!r} holds keys but is not in data.categorical; "
            "add it to data.categorical, data.numeric or data.ignore"
        )
    return "numeric" if kind == "boolean" else kind


def _allocate_buckets(
    name: str, columns: Sequence[ColumnStatistics], sketch: tuple[int, ...], config: DataConfig
) -> CategoricalFeature:
    key_count, max_bucket_count = keys.estimate_key_count(sketch), config.bucket_limit
    if config.max_bucket_count is None and key_count > max_bucket_count:
        raise InputError(
            f"column {name!r} has about {key_count:,} keys, so most would share one of the "
            f"default {max_bucket_count:,} buckets; set data.max_bucket_count to the number of "
            "buckets that the model may have for a column, or add the column to data.ignore"
        )
    create_feature = partial(
        CategoricalFeature, name=name, hash_key=config.hash_key or msgspec.UNSET
    )
    if len(sketch) < min(keys.SKETCH_SIZE, max_bucket_count):
        return create_feature(bucket_count=len(sketch) + 1, key_digests=sketch)
    min_count = _MIN_BUCKETS_PER_KEY * key_count
    # With a divisor, the residues in `KeyCounts` determine the buckets.
    divisors = [d for d in range(1, math.isqrt(max_bucket_count) + 1) if max_bucket_count % d == 0]
    divisors += [max_bucket_count // divisor for divisor in divisors]
    bucket_count = min((d for d in divisors if d >= min_count), default=max_bucket_count)
    # Two shards would pull such a bucket apart, as an attacker does. journal/colliding-keys.md
    if all(len(column.key_sketch) < keys.SKETCH_SIZE for column in columns):
        digests = tuple(sorted({digest for column in columns for digest in column.key_sketch}))
        is_needed = has_frequent_collision([item.key_counts for item in columns], bucket_count)
        if is_needed and len(digests) + bucket_count <= max_bucket_count:
            return create_feature(bucket_count=len(digests) + bucket_count, key_digests=digests)
    return create_feature(bucket_count=bucket_count)
