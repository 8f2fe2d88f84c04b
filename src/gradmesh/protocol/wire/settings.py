"""The settings that every worker of a job must share. docs/configuration.md describes each."""

import math
from collections.abc import Mapping
from typing import Annotated, Literal, TypeVar

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from gradmesh.durations import parse_duration

Counter = Annotated[int, Meta(ge=0, lt=2**31)]
Count = Annotated[int, Meta(ge=0, lt=2**62)]
Unsigned = Annotated[int, Meta(ge=0)]
Quantity = Annotated[float, Meta(ge=0, le=1e15)]
PositiveInt = Annotated[int, Meta(ge=1, le=1_000_000_000)]
Seconds = Annotated[float, Meta(ge=0, le=10_000_000)]
MAX_ALLOWANCE = 1e6
# The limits of `Total.weight_factor`. The rules of version 4 reached the upper one.
MIN_WEIGHT_FACTOR, MAX_WEIGHT_FACTOR = 0.5, 4.0
WeightFactor = Annotated[float, Meta(ge=MIN_WEIGHT_FACTOR, le=MAX_WEIGHT_FACTOR)]
# Without a shift, the totals of the largest possible job then have a sum that fits in 64 bits.
MAX_GRADIENT_VALUE = 2.0**15 - 1
# A checksum has 64 bits, so with a larger shift it would not cover a total's largest values.
MAX_TOTAL_SHIFT = 20
# Rounds are 32-bit integers in messages. A continuous job has this many until it is finished.
MAX_ROUNDS = 1_000_000_000
# A continuous job has the warm-up, the defaults and the time constants of a job of this length.
CONTINUOUS_HORIZON_ROUNDS = 2000

# The values that `gradmesh set` has given to keys of the job file, such as "training.rounds".
Overrides = dict[str, int | float | str]
Table = TypeVar("Table", bound=Struct)


def override_table(table: Table, name: str, overrides: Mapping[str, object]) -> Table:
    """Return the job's table `name`, such as "training", with the values in `overrides`."""
    prefix = f"{name}."
    values = {k.removeprefix(prefix): v for k, v in overrides.items() if k.startswith(prefix)}
    return replace(table, **values) if values else table


class NetworkConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The [network] table of a job."""

    reroute_rounds: PositiveInt = 60
    outbound_only: tuple[Annotated[int, Meta(ge=0)], ...] = ()
    liveness_timeout_seconds: Annotated[float, Meta(ge=0.01, le=3600)] = 2.0
    start_timeout_seconds: Seconds = 20.0
    linger_seconds: Seconds = 30.0

    @property
    def link_timeout_seconds(self) -> float:
        """The silence that breaks a link of the trees. The other half is for the failover."""
        return self.liveness_timeout_seconds / 2

    @property
    def work_timeout_seconds(self) -> float:
        """The limit for a connected worker's work of unknown duration, such as a first gradient."""
        return 2 * self.start_timeout_seconds


class TrackingConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The [tracking] table of a job."""

    smoothing: Annotated[float, Meta(ge=0, lt=1)] = 0.9
    share_bits: Literal[4, 8, 16, 32, 64] | None = None
    table_bits: Literal[4, 8, 16, 32, 64] | None = None
    # Hides the exchange behind the next gradient. It is off because a short job then needs twice
    # the rounds. Turn it on for a long job of a dense model whose exchange takes as long as its
    # gradient. journal/lookahead.md
    overlap: bool = False


class InfluenceConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The [influence] table of a job."""

    enabled: bool = True
    limit: Annotated[float, Meta(ge=1, le=1000)] = 3.0
    allowances: dict[
        Annotated[int, Meta(ge=0)], Annotated[float, Meta(ge=1, le=MAX_ALLOWANCE)]
    ] = {}


class TensorProfile(Struct, frozen=True, cache_hash=True):
    """One tensor of the model as a matrix, for the clip's norm.

    Attributes:
        frequency: The fraction of the data that gives a row a gradient. A bias on a row harms in
            inverse proportion to it.
        row_frequencies: Each row with another frequency, and that frequency.
        is_sparse: Whether gradients and steps list its rows in use, instead of having all values.
    """

    row_count: int
    width: int
    is_table: bool = False
    frequency: float = 1.0
    row_frequencies: tuple[tuple[int, float], ...] = ()
    is_sparse: bool = False


class ProtocolSettings(Struct, frozen=True, kw_only=True):
    """Everything that the protocol reads from a job.

    Attributes:
        is_continuous: Whether the rate is constant until the last `decay_rounds`, and no absence
            is repaired.
        decay_rounds: The rounds that remain after a "finish" amendment.
        window: The job's `data.window`.
        learning_rate: The peak rate. Only its ratio to an override is used.
        validation_rounds: The rounds between two validations, or 0 for a job that runs in full.
        validation_warmup_rounds: A version up to this position needs more evidence to stay best.
        validation_tolerance: The rise of the weighted sum of validation losses that is noise.
        loss_scale: The ratio of the validation loss to the log loss.
        tensors: The parts of the model, in order. Without any, the clip's norm is Euclidean.
        positive_rate: The job's label rate, or 0 if its `Learner` cannot replace labels.
        batch_size: The rows in a minibatch, or 0 if that is unknown.
        runs_all_rounds: Validation selects the result, but skips no round that a fault may name.
        has_unbounded_gradients: Whether the user's loss or raw features set their scale.
        has_own_loader: Whether the user's program samples the rows, which may have any weights.
        max_total_age: The most steps by which a slow worker's gradient may be late.
        rate_factors: The learning rate in equal parts of the schedule, as a fraction of the peak.
            Without any, repairs expect a linear decay.
        has_row_owners: Whether the learners protect all that only `Step.absent_shards` train.
        max_repair_ratio: The operator's limit on all repairs, as a multiple of `rounds`.
        min_large_parameter_count: From this size on, bytes cost more than hops and messages.
        owned_rows: For each provisioned worker, the rows of the first table that its shard owns,
            in little-endian int32.
    """

    rounds: int
    local_steps: int = 1
    is_continuous: bool = False
    decay_rounds: int = 1
    window: str | None = None
    learning_rate: float = 1.0
    validation_rounds: int = 0
    validation_warmup_rounds: int = 0
    validation_tolerance: float = 0.0
    loss_scale: float = 1.0
    tensors: tuple[TensorProfile, ...] = ()
    positive_rate: float = 0.0
    batch_size: int = 0
    runs_all_rounds: bool = False
    has_unbounded_gradients: bool = False
    has_own_loader: bool = False
    max_total_age: int = 4
    rate_factors: tuple[float, ...] = ()
    has_row_owners: bool = False
    max_repair_ratio: float | None = None
    min_large_parameter_count: int = 2**19
    owned_rows: tuple[bytes, ...] = ()
    seed: int = 0
    network: NetworkConfig = field(default_factory=NetworkConfig)
    tracking: TrackingConfig = field(default_factory=TrackingConfig)
    influence: InfluenceConfig = field(default_factory=InfluenceConfig)

    def apply_overrides(self, overrides: Overrides) -> "ProtocolSettings":
        """Cursors, and so `local_steps`, keep counting minibatches of the job's first size."""
        if not overrides:
            return self
        batch_size = int(overrides.get("training.batch_size", self.batch_size))
        stride = -(-batch_size // self.batch_size) if self.batch_size else 1
        return replace(
            self,
            rounds=int(overrides.get("training.rounds", self.rounds)),
            decay_rounds=int(overrides.get("training.decay_rounds", self.decay_rounds)),
            window=overrides.get("data.window", self.window),
            local_steps=int(overrides.get("training.local_steps", self.local_steps)) * stride,
            batch_size=batch_size // stride,
            learning_rate=float(overrides.get("training.learning_rate", self.learning_rate)),
            max_repair_ratio=overrides.get("training.max_repair_ratio", self.max_repair_ratio),
            network=override_table(self.network, "network", overrides),
        )

    @property
    def window_seconds(self) -> float:
        return math.inf if self.window is None else parse_duration("data.window", self.window)

    @property
    def horizon_rounds(self) -> int:
        return CONTINUOUS_HORIZON_ROUNDS if self.is_continuous else self.rounds

    @property
    def max_gradient_value(self) -> float:
        """A built-in model with standardized features has diverged long before a shift."""
        return MAX_GRADIENT_VALUE * (1 << MAX_TOTAL_SHIFT if self.has_unbounded_gradients else 1)
