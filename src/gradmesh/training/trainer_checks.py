"""Checks of what a custom `Trainer` returns."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from gradmesh.arrays import FloatVector
from gradmesh.data.batch import Batch
from gradmesh.data.encoding import FeatureEncoding
from gradmesh.errors import InputError
from gradmesh.training.config import ModelConfig
from gradmesh.training.factory import create_example_batch, create_trainer
from gradmesh.training.trainer import Trainer

_ADDED_BUCKET_COUNT = 1024


def compute_checked_gradient(
    trainer: Trainer, parameters: FloatVector, batch: Batch
) -> tuple[float, FloatVector]:
    """Return the loss, and the gradient as a writable, contiguous vector like `parameters`."""
    result = trainer.compute_gradient(parameters, batch)
    try:
        loss, values = result
        loss, gradient = float(loss), np.require(values, parameters.dtype, ("C", "W", "E"))
    except (TypeError, ValueError, RuntimeError):
        raise InputError(
            "the trainer's compute_gradient must return a pair of one number, the mean loss, and a "
            "NumPy array, its gradient"
        ) from None
    if gradient.size != parameters.size:
        raise InputError(
            f"the trainer's compute_gradient returned {gradient.size} values for "
            f"{parameters.size} parameters; return one value for each parameter of layout"
        )
    if gradient.ndim > 1:
        raise InputError(
            f"the trainer's compute_gradient returned shape {gradient.shape}, expected "
            f"{parameters.shape}; return one flat vector in the order of layout"
        )
    is_view = np.may_share_memory(gradient, parameters)
    return loss, gradient.flatten() if is_view else gradient.ravel()


def check_trainer(trainer: Trainer, config: ModelConfig, encoding: FeatureEncoding) -> None:
    """Run a custom model once, so that an error in its code does not surface in every worker."""
    parameters, expected_shape = trainer.create_parameters(0), (trainer.layout.parameter_count,)
    if np.shape(parameters) != expected_shape:
        raise InputError(
            f"the trainer's create_parameters returned shape {np.shape(parameters)}, expected "
            f"{expected_shape}; return one flat vector in the order of layout. To start from a "
            "trained model, set model.initial"
        )
    if config.initial is None and _has_stored_key_table(trainer, parameters, config, encoding):
        raise InputError(
            f"model.factory = {config.factory!r} starts a table of keys from stored values, but "
            "each job numbers its keys anew, so keys would get each other's weights; initialize "
            "the table in the factory, and name the trained model in model.initial"
        )
    trainer.predict(parameters, create_example_batch(encoding))


def check_use_of_weights(trainer: Trainer, encoding: FeatureEncoding) -> None:
    """A model that ignores `data.weight_column` would train on another objective."""
    parameters, batch = trainer.create_parameters(0), create_example_batch(encoding)
    batch.numeric[:] = 1

    def compute_gradient(weight: float) -> FloatVector:
        rows = dataclasses.replace(batch, weights=np.full(2, weight, np.float32))
        return compute_checked_gradient(trainer, parameters, rows)[1]

    # A model that draws random numbers has unequal gradients, unless the weights are 0.
    gradient = compute_gradient(0)
    if np.array_equal(gradient, compute_gradient(1)) or not np.allclose(
        gradient, compute_gradient(0)
    ):
        raise InputError(
            "the trainer's compute_gradient ignores batch.weights; multiply each row's loss by its "
            "weight, or remove data.weight_column"
        )


def _has_stored_key_table(
    trainer: Trainer, parameters: FloatVector, config: ModelConfig, encoding: FeatureEncoding
) -> bool:
    """Stored values ignore the seed, and unlike those of a fixed seed, fill no larger table."""
    if not encoding.categorical_features or not (names := _find_fixed_tensors(trainer)):
        return False
    if not (names := _find_key_tables(names, trainer, parameters, encoding)):
        return False
    first, *others = encoding.categorical_features
    first = replace(first, bucket_count=2 * (encoding.bucket_count + _ADDED_BUCKET_COUNT))
    try:
        larger = create_trainer(config, replace(encoding, categorical_features=(first, *others)))
        grown_names = {t.name for t in set(larger.layout.tensors) - set(trainer.layout.tensors)}
        return not names <= grown_names & _find_fixed_tensors(larger, -_ADDED_BUCKET_COUNT)
    except Exception:
        # Each library has its own error for stored values of another shape.
        return True


def _find_fixed_tensors(trainer: Trainer, start: int = 0) -> set[str]:
    """Return the tensors that have, from index `start`, unequal values that ignore the seed."""
    first, second = (trainer.layout.split_vector(trainer.create_parameters(s)) for s in (0, 1))
    names = set()
    for name in first:
        values, others = first[name].ravel()[start:], second[name].ravel()[start:]
        fixed = values[(values == others) & (values != 0)]
        # Two large random tensors have a few equal values by chance.
        if len(fixed) > np.count_nonzero(values) / 1000 and fixed.min() < fixed.max():
            names.add(name)
    return names


def _find_key_tables(
    names: set[str], trainer: Trainer, parameters: FloatVector, encoding: FeatureEncoding
) -> set[str]:
    """Return those of `names` whose rows 0 and 1 affect only the scores of that bucket."""
    batch = create_example_batch(encoding)
    batch.categorical[:, 0] = 0, 1
    scores = trainer.predict(parameters.copy(), batch)

    def find_affected_buckets(name: str, row: int) -> object:
        changed = parameters.copy()
        values = np.atleast_1d(trainer.layout.split_vector(changed)[name])[row : row + 1]
        values += np.random.default_rng(0).uniform(1, 2, values.shape)
        return np.flatnonzero(trainer.predict(changed, batch) != scores).tolist()

    return {n for n in names if all(find_affected_buckets(n, row) == [row] for row in (0, 1))}
