"""Extends the encoding of a trained model to new data, so that each old input keeps its meaning."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from gradmesh.data import keys
from gradmesh.data.config import DataConfig
from gradmesh.data.encoding import (
    CategoricalFeature,
    EncodingVersion,
    FeatureEncoding,
    NumericFeature,
    TimestampFeature,
)
from gradmesh.data.statistics import ShardStatistics
from gradmesh.data.values import ALL_BOOLEAN_ALIASES
from gradmesh.errors import InputError

NEW_INPUT = -1

Indices = NDArray[np.int64]
DenseFeature = TypeVar("DenseFeature", NumericFeature, TimestampFeature)
Feature = TypeVar("Feature", NumericFeature, TimestampFeature, CategoricalFeature)


class InputSources(NamedTuple):
    """For each index of an inherited encoding, that of the old encoding, or `NEW_INPUT`."""

    numeric: Indices
    categorical: Indices
    buckets: Indices
    old: FeatureEncoding


def inherit_encoding(
    old: FeatureEncoding,
    fitted: FeatureEncoding,
    shards: Sequence[ShardStatistics],
    config: DataConfig,
) -> FeatureEncoding:
    """Return `old` with the columns, keys and label statistics that `fitted` has from `shards`."""
    if (old.clip_limit is None) != (fitted.clip_limit is None):
        raise InputError("the model has another data.standardize; use the value of its job")
    roles = config.get_roles()
    ignored_names = {name for name in roles if roles[name] in ("ignore", "weight_column")}
    for name in sorted(set(old.get_column_names()) - ignored_names):
        if paths := [s.path for s in shards if s.row_count and name not in s.columns]:
            raise InputError(
                f"{paths[0]} lacks the model's feature {name!r}; add that column, or list it in "
                "data.ignore to discard its weights"
            )

    def merge_features(
        known: Sequence[Feature],
        new: Sequence[Feature],
        extend_feature: Callable[[Feature, Feature], Feature],
    ) -> tuple[Feature, ...]:
        features = {feature.name: feature for feature in known if feature.name not in ignored_names}
        for feature in new:
            if previous := features.get(feature.name):
                features[feature.name] = extend_feature(previous, feature)
            elif feature.name in old.get_column_names():
                raise InputError(
                    f"column {feature.name!r} has another type than in the model; declare its old "
                    "type in data.categorical or data.numeric, or list it in data.ignore"
                )
            else:
                features[feature.name] = feature
        return tuple(features.values())

    return replace(
        fitted,
        format_version=old.format_version,
        clip_limit=old.clip_limit,
        numeric_features=merge_features(
            old.numeric_features, fitted.numeric_features, _extend_inputs
        ),
        timestamp_features=merge_features(
            old.timestamp_features, fitted.timestamp_features, _extend_inputs
        ),
        categorical_features=merge_features(
            old.categorical_features,
            fitted.categorical_features,
            partial(_extend_buckets, version=old.format_version),
        ),
    )


def find_input_sources(old: FeatureEncoding, new: FeatureEncoding) -> InputSources:
    """`new` must be a result of `inherit_encoding` for `old`."""
    old_inputs = {name: index for index, name in enumerate(old.list_numeric_inputs())}
    numeric = [old_inputs.get(name, NEW_INPUT) for name in new.list_numeric_inputs()]
    old_columns = {feature.name: index for index, feature in enumerate(old.categorical_features)}
    columns = [old_columns.get(feature.name, NEW_INPUT) for feature in new.categorical_features]
    offsets, buckets = old.list_bucket_offsets(), [np.zeros(0, np.int64)]
    for feature, index in zip(new.categorical_features, columns, strict=True):
        if index == NEW_INPUT:
            buckets.append(np.full(feature.bucket_count, NEW_INPUT))
        else:
            previous = old.categorical_features[index]
            buckets.append(offsets[index] + _map_buckets(previous, feature, old.format_version))
    return InputSources(
        np.array(numeric, np.int64), np.array(columns, np.int64), np.concatenate(buckets), old
    )


def _extend_inputs(old: DenseFeature, fitted: DenseFeature) -> DenseFeature:
    return replace(old, has_null_indicator=old.has_null_indicator or fitted.has_null_indicator)


def _extend_buckets(
    old: CategoricalFeature, fitted: CategoricalFeature, version: EncodingVersion
) -> CategoricalFeature:
    """The hashed range grows by an integer factor, so a key's new bucket determines its old one."""
    if replace(old, bucket_count=fitted.bucket_count, key_digests=fitted.key_digests) != fitted:
        raise InputError("the model has another data.hash_key; use the value of its job")
    digests = set(old.key_digests)
    # A digest does not tell which of several hashed buckets its key had.
    if digests and old.hashed_bucket_count == 1:
        digests.update(fitted.key_digests)
        # Only a column of truth values gives "yes" the bucket of "1".
        aliases = keys.compute_digests(keys.hash_keys(pa.array(list(ALL_BOOLEAN_ALIASES))))
        was_known = keys.find_buckets(aliases, old.key_digests, version) < len(old.key_digests)
        is_known = keys.find_buckets(aliases, tuple(sorted(digests)), version) < len(digests)
        digests.update(aliases[was_known & ~is_known].tolist())
    hashed_count = old.hashed_bucket_count
    hashed_count *= max(1, fitted.hashed_bucket_count // hashed_count)
    return replace(
        old, bucket_count=len(digests) + hashed_count, key_digests=tuple(sorted(digests))
    )


def _map_buckets(
    old: CategoricalFeature, new: CategoricalFeature, version: EncodingVersion
) -> Indices:
    hashed = len(old.key_digests) + np.arange(new.hashed_bucket_count) % old.hashed_bucket_count
    if not new.key_digests:
        return hashed
    return np.append(keys.find_buckets(np.array(new.key_digests), old.key_digests, version), hashed)
