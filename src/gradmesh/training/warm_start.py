"""`model.initial`: moves a trained model's parameters into the layout of an inherited encoding.

The result scores every row as the trained model does, unless the job ignores one of its columns.
journal/warm-start.md compares the alternatives.
"""

import logging
from collections.abc import Collection, Iterator

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.data.encoding_inheritance import NEW_INPUT, Indices, InputSources, find_input_sources
from gradmesh.errors import InputError
from gradmesh.training.config import ModelConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.model_file import SavedModel
from gradmesh.training.trainer import Trainer

_ARCHITECTURE_KEYS = ("kind", "hidden_sizes", "embedding_size")
# The weights on a new column's embedding stay random. If both were 0, neither would get a gradient.
_NEW_EMBEDDING = -2
_PROBE_ROW_COUNT = 4096

_logger = logging.getLogger(__name__)


def inherit_architecture(
    config: ModelConfig, given_keys: Collection[str], saved: SavedModel
) -> ModelConfig:
    """Return `config` with the architecture of `saved`, which `given_keys` must not contradict."""
    for key in ("factory", *(key for key in _ARCHITECTURE_KEYS if key in given_keys)):
        if (value := getattr(saved.model_config, key)) != getattr(config, key):
            raise InputError(f"the model has {key} = {value!r}; remove model.{key}")
    return replace(config, **{key: getattr(saved.model_config, key) for key in _ARCHITECTURE_KEYS})


def transfer_parameters(
    saved: SavedModel, config: ModelConfig, encoding: FeatureEncoding, seed: int
) -> tuple[FeatureEncoding, FloatVector]:
    """Return the job's encoding and initial parameters. `encoding` is from `inherit_encoding`."""
    trainer = create_trainer(config, encoding)
    if config.factory is None:
        sources = find_input_sources(saved.encoding, encoding)
        return encoding, _transfer_built_in_model(saved, trainer, sources, seed)
    old_names, names = set(saved.encoding.get_column_names()), set(encoding.get_column_names())
    if dropped_names := old_names - names:
        raise InputError(
            f"a custom model cannot lose its column {min(dropped_names)!r}; remove it from "
            "data.ignore"
        )
    for is_numeric_first in (True, False):
        parameters = _transfer_custom_model(saved, trainer, encoding, seed, is_numeric_first)
        if parameters is not None:
            return encoding, parameters
    problem = f"the tensors of {config.factory} cannot be extended without changing its scores"
    if added_names := names - old_names:
        raise InputError(f"{problem}; add the new columns {sorted(added_names)} to data.ignore")
    statistics = ("label", "positive_rate", "effective_row_count")
    encoding = replace(saved.encoding, **{k: getattr(encoding, k) for k in statistics})
    trainer = create_trainer(config, encoding)
    has_old_layout = trainer.layout.tensors == saved.trainer.layout.tensors
    if not (has_old_layout and _has_old_scores(saved, trainer, saved.parameters, encoding)):
        raise InputError(
            f"{config.factory} scores the old parameters differently with this job's "
            "encoding.positive_rate or encoding.effective_row_count; keep what the model derives "
            "from them in a parameter or a buffer, or remove model.initial"
        )
    _logger.warning("%s, so new keys get no buckets of their own", problem)
    return encoding, saved.parameters


def _transfer_built_in_model(
    saved: SavedModel, trainer: Trainer, sources: InputSources, seed: int
) -> FloatVector:
    embeddings = _expand_embeddings(sources, saved.model_config.embedding_size)
    row_sources = {
        "numeric.weight": sources.numeric,
        "categorical.weight": sources.buckets,
        "embedding.weight": sources.buckets,
        "layers.0.weight": _join_sources(sources.numeric, sources.old.numeric_count, embeddings),
    }
    parameters = trainer.create_parameters(seed)
    old_tensors = saved.trainer.layout.split_vector(saved.parameters)
    for name, tensor in trainer.layout.split_vector(parameters).items():
        _copy_rows(old_tensors[name], tensor, row_sources.get(name, np.arange(len(tensor))))
    return parameters


def _transfer_custom_model(
    saved: SavedModel,
    trainer: Trainer,
    encoding: FeatureEncoding,
    seed: int,
    is_numeric_first: bool,
) -> FloatVector | None:
    """Infer the meaning of each axis that has grown from its two sizes, or return None."""
    sources, new_inputs = find_input_sources(saved.encoding, encoding), []
    parameters = np.array(trainer.create_parameters(seed), np.float32)
    old_tensors = saved.trainer.layout.split_vector(saved.parameters)
    for name, tensor in trainer.layout.split_vector(parameters).items():
        if (old := old_tensors.get(name)) is None or old.ndim != tensor.ndim:
            return None
        if old.shape == tensor.shape:
            tensor[...] = old
            continue
        axis, *other_axes = np.flatnonzero(np.not_equal(old.shape, tensor.shape)).tolist()
        old_rows, rows = old.swapaxes(0, axis), tensor.swapaxes(0, axis)
        candidates = _list_axis_sources(sources, len(rows), is_numeric_first)
        sizes = len(old_rows), len(rows)
        matches = [item for item in candidates if (item.max(initial=-1) + 1, len(item)) == sizes]
        if other_axes or not matches:
            return None
        if (initial := rows[is_new := matches[0] == NEW_INPUT]).any():
            new_inputs.append((rows, is_new, initial))
        _copy_rows(old_rows, rows, matches[0])
    if not _has_old_scores(saved, trainer, parameters, encoding):
        return None
    # A product of two zeros, such as a normalization's weight and the next layer's, never changes.
    for rows, is_new, initial in new_inputs:
        rows[is_new] = initial
        if not _has_old_scores(saved, trainer, parameters, encoding):
            rows[is_new] = 0
    return parameters


def _list_axis_sources(
    sources: InputSources, size: int, is_numeric_first: bool
) -> Iterator[Indices]:
    yield from (sources.buckets, sources.numeric)
    if column_count := len(sources.categorical):
        yield _expand_embeddings(sources, size // column_count)
        width = (size - len(sources.numeric)) // column_count
        embeddings = _expand_embeddings(sources, width)
        if is_numeric_first:
            yield _join_sources(sources.numeric, sources.old.numeric_count, embeddings)
        else:
            yield _join_sources(embeddings, width * sources.old.categorical_count, sources.numeric)


def _join_sources(first: Indices, old_first_count: int, second: Indices) -> Indices:
    return np.append(first, np.where(second < 0, second, old_first_count + second))


def _expand_embeddings(sources: InputSources, embedding_size: int) -> Indices:
    """Return the sources of the concatenated embeddings of all categorical columns."""
    columns = sources.categorical[:, None]
    indices = columns * embedding_size + np.arange(embedding_size)
    return np.where(columns == NEW_INPUT, _NEW_EMBEDDING, indices).ravel()


def _copy_rows(old: FloatVector, new: FloatVector, sources: Indices) -> None:
    new[sources >= 0] = old[sources[sources >= 0]]
    new[sources == NEW_INPUT] = 0


def _has_old_scores(
    saved: SavedModel, trainer: Trainer, parameters: FloatVector, encoding: FeatureEncoding
) -> bool:
    """Compare both models on random rows. `encoding` has every input of `saved`, in its order."""
    generator, offsets = np.random.default_rng(0), encoding.list_bucket_offsets()
    sources, labels = find_input_sources(saved.encoding, encoding), np.zeros(0, np.float32)
    numeric = generator.standard_normal((_PROBE_ROW_COUNT, encoding.numeric_count), np.float32)
    shape = _PROBE_ROW_COUNT, encoding.categorical_count
    buckets = generator.integers(offsets, [*offsets, encoding.bucket_count][1:], shape, np.int32)
    old_buckets = sources.buckets[buckets[:, sources.categorical >= 0]].astype(np.int32, "C")
    old_batch = Batch(numeric[:, sources.numeric >= 0].copy(), old_buckets, labels)
    expected = saved.trainer.predict(saved.parameters.copy(), old_batch)
    scores = trainer.predict(parameters.copy(), Batch(numeric, buckets, labels))
    return np.allclose(scores, expected, rtol=1e-4)
