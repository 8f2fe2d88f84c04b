"""The [model] and [training] tables of a job file.

journal/optimizer-defaults.md has the measurements behind the defaults.
"""

import math
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

OptimizerName = Literal["sgd", "momentum", "adam", "adamw", "soap"]
ScheduleName = Literal["quadratic", "quartic", "linear", "cosine", "constant"]

_DEFAULT_LOCAL_STEPS = 2
_VALIDATION_ROUNDS = 20
_LOGISTIC_L2 = 1e-4
_MLP_L2_PER_DEVIATION = 0.004
# The factor above was tuned on up to this many effective rows: journal/optimizer-defaults.md.
_MLP_TUNED_ROW_COUNT = 250_000

_PositiveInt = Annotated[int, Meta(ge=1)]
_PositiveFloat = Annotated[float, Meta(gt=0, le=1e6)]
_NonNegativeFloat = Annotated[float, Meta(ge=0, le=1e6)]
_Fraction = Annotated[float, Meta(ge=0, lt=1)]
_FactoryName = Annotated[str, Meta(pattern=r"^[\w.]+:\w+$")]


class ModelConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The model and its regularizer.

    Attributes:
        kind: The built-in model. Not used if `factory` is set. With "external", the user's own
            training loop has the model and the data.
        hidden_sizes: The width of each hidden layer of the MLP.
        embedding_size: The width of the MLP's embedding of one categorical value.
        factory: "module:function", called with this config and the encoding to create a `Trainer`.
        l2: Adds 0.5 * l2 * |weights|^2 to the objective. Biases are not penalized. None selects
            the default of `kind`; read the value with `compute_l2`.
    """

    kind: Literal["logistic", "mlp", "external"] = "logistic"
    hidden_sizes: Annotated[tuple[_PositiveInt, ...], Meta(min_length=1)] = (32,)
    embedding_size: _PositiveInt = 4
    factory: _FactoryName | None = None
    l2: _NonNegativeFloat | None = None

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


class TrainingConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The optimizer and its schedule.

    Attributes:
        rounds: The number of optimizer steps.
        batch_size: The rows in one minibatch.
        local_steps: The minibatches in the gradient of one round. None selects 2.
        optimizer: The update rule.
        learning_rate: The peak rate. None selects a default for the model and `optimizer`.
        schedule: The decay of the learning rate. "constant" also disables the warm-up.
        scheduler_rounds: The rounds for each step of the user's own PyTorch scheduler.
        warmup_fraction: The fraction of `rounds` over which the learning rate rises to its peak.
        momentum: The decay of the first moment, for every optimizer but "sgd".
        beta2: The decay of Adam's second moment.
        epsilon: Added to the root of Adam's second moment.
        weight_decay: The decoupled decay of "adamw". It is not part of the objective.
        seed: Selects the initial model, the minibatch order and the routing.
        early_stopping: Whether the validation loss ends the job, with `rounds` as the limit. It
            defaults to whether the job file omits `rounds`.
        validation_fraction: The fraction of each shard that is never trained on.
        width_scaling: Whether the rate is divided by the square root of the model's width, and
            for tables by the fourth root. A table with one value a key then follows the square of
            the schedule. The default rate of "soap" has it.
    """

    rounds: _PositiveInt = 2000
    batch_size: _PositiveInt = 512
    local_steps: _PositiveInt | None = None
    optimizer: OptimizerName = "adam"
    learning_rate: _PositiveFloat | None = None
    schedule: ScheduleName = "quadratic"
    scheduler_rounds: _PositiveInt = 1
    warmup_fraction: _Fraction = 0.02
    momentum: _Fraction = 0.9
    beta2: _Fraction = 0.999
    epsilon: _PositiveFloat = 1e-4
    weight_decay: _NonNegativeFloat = 0.01
    seed: Annotated[int, Meta(ge=0)] = 0
    width_scaling: bool | UnsetType = UNSET
    early_stopping: bool | UnsetType = UNSET
    validation_fraction: Annotated[float, Meta(ge=0, le=0.5)] | UnsetType = UNSET

    @property
    def min_local_steps(self) -> int:
        return self.local_steps or _DEFAULT_LOCAL_STEPS

    @property
    def validation_rounds(self) -> int:
        """The rounds between two validations, or 0 for a job that runs in full."""
        return _VALIDATION_ROUNDS if self.early_stopping else 0
