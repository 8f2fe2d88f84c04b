"""The [model] and [training] tables of a job file.

journal/optimizer-defaults.md has the measurements behind the defaults.
"""

import math
from typing import Annotated, Literal

from msgspec import Meta, Struct

from gradmesh.optimizers.config import NonNegativeFloat, PositiveInt, TrainingConfig

__all__ = ["ModelConfig", "TrainingConfig"]

_LOGISTIC_L2 = 1e-4
_MLP_L2_PER_DEVIATION = 0.004
# The factor above was tuned on up to this many effective rows: journal/optimizer-defaults.md.
_MLP_TUNED_ROW_COUNT = 250_000

_FactoryName = Annotated[str, Meta(pattern=r"^[\w.]+:\w+$")]


class ModelConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The model and its regularizer.

    Attributes:
        kind: The built-in model. Not used if `factory` is set. With "external", the user's own
            training loop has the model and the data.
        hidden_sizes: The width of each hidden layer of the MLP.
        embedding_size: The width of the MLP's embedding of one categorical value.
        factory: "module:function", called with this config and the encoding to create a `Trainer`.
        initial: A model file, relative to the job file, from which training starts.
        l2: Adds 0.5 * l2 * |weights|^2 to the objective. Biases are not penalized. None selects
            the default of `kind`; read the value with `compute_l2`.
    """

    kind: Literal["logistic", "mlp", "external"] = "logistic"
    hidden_sizes: Annotated[tuple[PositiveInt, ...], Meta(min_length=1)] = (32,)
    embedding_size: PositiveInt = 4
    factory: _FactoryName | None = None
    l2: NonNegativeFloat | None = None
    initial: Annotated[str, Meta(min_length=1)] | None = None

    def compute_l2(self, positive_rate: float, effective_row_count: float = 1.0) -> float:
        """Return `l2`, or its default for labels whose mean is `positive_rate`.

        A hidden unit survives the penalty if its gradient exceeds a threshold proportional to l2.
        The MLP's default therefore scales like the gradient's sampling noise, which is
        proportional to the standard deviation of the label and, for large data, falls with the
        square root of the row count.
        """
        if self.l2 is not None:
            return self.l2
        if self.kind == "mlp":
            size_factor = min(1.0, _MLP_TUNED_ROW_COUNT / effective_row_count)
            variance = positive_rate * (1 - positive_rate) * size_factor
            return _MLP_L2_PER_DEVIATION * math.sqrt(variance)
        return _LOGISTIC_L2
