"""The [training] table of a job file."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from gradmesh.protocol import CONTINUOUS_HORIZON_ROUNDS, MAX_ROUNDS

OptimizerName = Literal["sgd", "momentum", "adam", "adamw", "soap"]
ScheduleName = Literal["quadratic", "quartic", "linear", "cosine", "constant"]

_DEFAULT_LOCAL_STEPS = 2
_VALIDATION_ROUNDS = 20

PositiveInt = Annotated[int, Meta(ge=1)]
_PositiveFloat = Annotated[float, Meta(gt=0, le=1e6)]
NonNegativeFloat = Annotated[float, Meta(ge=0, le=1e6)]
_Fraction = Annotated[float, Meta(ge=0, lt=1)]


class TrainingConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The optimizer and its schedule.

    Attributes:
        mode: A "continuous" job has a constant rate until its last `decay_rounds`.
        rounds: The number of optimizer steps. A continuous job starts with `MAX_ROUNDS`.
        decay_rounds: The rounds after `gradmesh finish`. They also set the span of the moving
            average, which stands in for that decay.
        batch_size: The rows in one minibatch.
        local_steps: The minibatches in the gradient of one round. None selects 2.
        lookahead_steps: The most minibatches that a worker adds to the gradients of sparse tables,
            at the previous model, while it waits for a round.
        optimizer: The update rule.
        learning_rate: The peak rate. None selects a default for `optimizer`.
        schedule: The decay of the learning rate. "constant" also disables the warm-up.
        scheduler_rounds: The rounds for each step of the user's own PyTorch scheduler.
        warmup_fraction: The fraction of `rounds` over which the learning rate rises to its peak.
        l2_warmup_rounds: The rounds over which the penalty rises quadratically to `model.l2`.
        momentum: The decay of the first moment, for every optimizer but "sgd".
        beta2: The decay of Adam's second moment.
        epsilon: Added to the root of Adam's second moment.
        gradient_floor: The largest floor of the divisor of "soap", for a linear model's
            inputs. A worker replaces None with a default for the rows in a round.
        max_rotated_values: "soap" applies SOAP to the smallest matrices up to this many values, and
            the far cheaper Adam to the others. None, in older manifests, is no limit.
        sampling_variance: The fraction by which a PyTorch module may raise its gradient's variance,
            to skip the backward pass of rows with small residuals.
        weight_decay: The decoupled decay of "adamw". It is not part of the objective.
        seed: Selects the initial model, the minibatch order and the routing.
        early_stopping: Whether the validation loss ends the job, with `rounds` as the limit. It
            defaults to whether the job file omits `rounds`.
        validation_fraction: The fraction of each shard that is never trained on.
        max_repair_ratio: The most rounds that repairs of absences add, as a multiple of `rounds`.
            None selects 2, or 0.05 under churn for a repair that gains little.
        width_scaling: Whether the rate is divided by the square root of the model's width, and
            for tables by the fourth root. A table with one value a key then follows the square of
            the schedule. The default rate of "soap" has it.
    """

    mode: Literal["fixed", "continuous"] = "fixed"
    rounds: PositiveInt = 2000
    decay_rounds: Annotated[int, Meta(ge=1, le=1_000_000)] = 400
    batch_size: PositiveInt = 512
    local_steps: PositiveInt | None = None
    lookahead_steps: Annotated[int, Meta(ge=0)] = 0
    optimizer: OptimizerName = "soap"
    learning_rate: _PositiveFloat | None = None
    schedule: ScheduleName = "linear"
    scheduler_rounds: PositiveInt = 1
    warmup_fraction: _Fraction = 0.02
    l2_warmup_rounds: Annotated[int, Meta(ge=0)] = 0
    momentum: _Fraction = 0.9
    beta2: _Fraction = 0.99
    epsilon: _PositiveFloat = 1e-7
    gradient_floor: NonNegativeFloat | None = None
    max_rotated_values: Annotated[int, Meta(ge=0)] | None = None
    sampling_variance: _Fraction = 0.0
    weight_decay: NonNegativeFloat = 0.01
    seed: Annotated[int, Meta(ge=0)] = 0
    max_repair_ratio: Annotated[float, Meta(ge=0, le=2)] | None = None
    width_scaling: bool = False
    early_stopping: bool = False
    validation_fraction: Annotated[float, Meta(ge=0, le=0.5)] = 0.0

    @property
    def is_continuous(self) -> bool:
        return self.mode == "continuous"

    @property
    def last_round(self) -> int | None:
        return None if self.is_continuous and self.rounds == MAX_ROUNDS else self.rounds

    @property
    def horizon_rounds(self) -> int:
        """The length on which the warm-up and the defaults depend."""
        return CONTINUOUS_HORIZON_ROUNDS if self.is_continuous else self.rounds

    @property
    def min_local_steps(self) -> int:
        return self.local_steps or _DEFAULT_LOCAL_STEPS

    @property
    def validation_rounds(self) -> int:
        """The rounds between two validations, or 0 for a job that runs in full."""
        return _VALIDATION_ROUNDS if self.early_stopping else 0

    @property
    def validation_warmup_rounds(self) -> int:
        """The first rounds, whose versions are usually too little trained to be the result."""
        warmup_rounds = self.warmup_fraction * self.rounds * (self.schedule != "constant")
        return min(round(warmup_rounds), 2 * _VALIDATION_ROUNDS)
