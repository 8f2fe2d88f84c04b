"""The settings that every worker of a job must share. docs/configuration.md describes each."""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field

Counter = Annotated[int, Meta(ge=0, lt=2**31)]
Count = Annotated[int, Meta(ge=0, lt=2**62)]
Unsigned = Annotated[int, Meta(ge=0)]
Quantity = Annotated[float, Meta(ge=0, le=1e15)]
PositiveInt = Annotated[int, Meta(ge=1, le=1_000_000_000)]
Seconds = Annotated[float, Meta(ge=0, le=10_000_000)]
Proportion = Annotated[float, Meta(gt=0, lt=1)]
MAX_ALLOWANCE = 1e6
# The total extension of a job is at most this many times the settling rounds.
_MAX_SETTLING_PERIODS = 2


class NetworkConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The [network] table of a job."""

    reroute_rounds: PositiveInt = 60
    outbound_only: tuple[Annotated[int, Meta(ge=0)], ...] = ()
    neighbor_count: Annotated[int, Meta(ge=2, le=16)] = 4
    liveness_timeout_seconds: Annotated[float, Meta(ge=0.01, le=3600)] = 2.0
    start_timeout_seconds: Seconds = 20.0
    linger_seconds: Seconds = 30.0
    cross_site_mbit_per_second: Annotated[float, Meta(ge=0.001, le=1e9)] | None = None

    @property
    def link_timeout_seconds(self) -> float:
        """The silence that breaks a link of the trees. The other half is for the failover."""
        return self.liveness_timeout_seconds / 2


class TrackingConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The [tracking] table of a job."""

    # "trees" needs far fewer rounds for a loss, and audits every worker's weight. It is not the
    # default because it does not bound attackers yet. Select it among trusted workers:
    # journal/spanning-trees.md.
    engine: Literal["gossip", "trees"] = "gossip"
    push_fraction: Proportion = 0.5
    mixing_weight: Proportion = 0.25
    smoothing: Annotated[float, Meta(ge=0, lt=1)] = 0.9
    # 4 halves a large model's traffic, which pays on slow links. It is not the default because the
    # consensus phase takes a quarter more rounds: journal/pull-compression.md.
    share_bits: Literal[4, 8, 16, 64] = 8
    large_model_parameters: PositiveInt = 2**20
    consensus_tolerance: Annotated[float, Meta(ge=1e-12, lt=1)] = 1e-4


class GenerationConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The [generations] table of a job."""

    absence_rounds: PositiveInt = 200
    reset_interval_rounds: PositiveInt = 100
    audit_rounds: PositiveInt = 40
    settling_rounds: PositiveInt = 400


class InfluenceConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The [influence] table of a job."""

    enabled: bool = True
    limit: Annotated[float, Meta(ge=1, le=1000)] = 3.0
    quarantine_rounds: Annotated[int, Meta(ge=1, le=10_000_000)] = 2000
    allowances: dict[
        Annotated[int, Meta(ge=0)], Annotated[float, Meta(ge=1, le=MAX_ALLOWANCE)]
    ] = {}


class TensorProfile(Struct, frozen=True, cache_hash=True):
    """One tensor of the model as a matrix, for the clip's norm.

    Attributes:
        frequency: The fraction of the data that gives a row a gradient. A bias on a row harms in
            inverse proportion to it.
        row_frequencies: Each row with another frequency, and that frequency.
    """

    row_count: int
    width: int
    is_table: bool = False
    frequency: float = 1.0
    row_frequencies: tuple[tuple[int, float], ...] = ()


class ProtocolSettings(Struct, frozen=True, kw_only=True):
    """Everything that the protocol reads from a job.

    Attributes:
        rounds: Includes `refinement_rounds`.
        validation_rounds: The rounds between two validations, or 0 for a job that runs in full.
        tensors: The parts of the model, in order. Without any, the clip's norm is Euclidean.
        positive_rate: The job's label rate, or 0 if its `GradientSource` cannot replace labels.
        runs_all_rounds: Validation selects the result, but skips no round that a fault may name.
        accepts_imports: Whether the job may begin with a version from `import_model`.
    """

    rounds: int
    refinement_rounds: int = 0
    local_steps: int = 1
    validation_rounds: int = 0
    tensors: tuple[TensorProfile, ...] = ()
    positive_rate: float = 0.0
    runs_all_rounds: bool = False
    accepts_imports: bool = False
    seed: int = 0
    network: NetworkConfig = field(default_factory=NetworkConfig)
    tracking: TrackingConfig = field(default_factory=TrackingConfig)
    generations: GenerationConfig = field(default_factory=GenerationConfig)
    influence: InfluenceConfig = field(default_factory=InfluenceConfig)

    @property
    def published_rounds(self) -> int:
        """The job's `training.rounds`, at which the published round stops."""
        return self.rounds - self.refinement_rounds

    @property
    def settling_rounds(self) -> int:
        return min(self.generations.settling_rounds, self.rounds // 2)

    @property
    def max_end_position(self) -> int:
        return self.rounds + _MAX_SETTLING_PERIODS * self.settling_rounds
