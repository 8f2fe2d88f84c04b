"""The settings of each attack. `gradmesh.simulation.attacks` implements them."""

from typing import Annotated, Literal

from msgspec import Meta

from gradmesh.simulation.faults.failures import Rate, WorkerFault, WorkerIndexes


class Attack(WorkerFault, frozen=True, kw_only=True):
    """The affected workers run changed code and collude.

    Attributes:
        period_rounds: If set, the attack is on for the first half of each period only.
        direction: For attacks that need one: a random vector, the model, the gradient under flipped
            labels, the parameters with low curvature, which a small bias moves the farthest, or
            all parameters that the data uses.
            "ascent" is the negated moving average of the gradient, "adam_ascent" divides it by the
            honest gradients' standard deviation, and "newton" is the Newton step.
        shape: "sign" multiplies the direction's signs by that deviation. "metric" goes as far along
            the direction as the clip's norm allows, and "even" does so equally in every matrix.
        has_decoy: Adds as much of a fraud hotspot's usual direction, which raises its limit.
        cancels_growth: The tensors in which it offsets its inner product with the model.
        cancels_fold: Hides its part of each large tensor from the parent's average.
        is_alternating: Negates the `scale` of a gradient attack in every other round.
        has_holdout: Computes the direction on `data.holdout`, and not on the attackers' shards.
        damping: Added to the Hessian's diagonal for "newton".
    """

    scale: Annotated[float, Meta(ge=-1e6, le=1e6)] = 1.0
    period_rounds: Annotated[int, Meta(ge=2)] | None = None
    direction: Literal[
        "random", "model", "flip", "low_curvature", "used", "ascent", "adam_ascent", "newton"
    ] = "random"
    shape: Literal["plain", "sign", "metric", "even"] = "plain"
    has_decoy: bool = False
    cancels_growth: Literal["none", "vectors", "all"] = "none"
    cancels_fold: bool = False
    is_alternating: bool = False
    has_holdout: bool = False
    damping: Rate = 1e-4

    @property
    def is_directed(self) -> bool:
        return isinstance(
            self, GradientBias | GradientOffset | ForgedShare | ModelOffset | ModelDrift
        )


class GradientAttack(Attack, frozen=True, kw_only=True):
    """Reports a false gradient.

    Attributes:
        hides_gradient: Claims to have clipped its gradient to a hundredth.
        extra_pushes: Pushes to this many more parents in each round.
    """

    hides_gradient: bool = False
    extra_pushes: Annotated[int, Meta(ge=0, le=1000)] = 0


class GradientScale(GradientAttack, frozen=True, kw_only=True, tag="gradient_scale"):
    """Reports `scale` times the gradient."""


class LabelFlip(GradientAttack, frozen=True, kw_only=True, tag="label_flip"):
    """Reports `scale` times the gradient under flipped labels."""


class StaleGradient(GradientAttack, frozen=True, kw_only=True, tag="stale_gradient"):
    lag_rounds: Annotated[int, Meta(ge=1, le=10_000)] = 50


class Alie(GradientAttack, frozen=True, kw_only=True, tag="alie"):
    """Reports the mean of the honest gradients minus `scale` standard deviations."""


class Ipm(GradientAttack, frozen=True, kw_only=True, tag="ipm"):
    """Reports `-scale` times the mean of the honest gradients."""


class Mimic(GradientAttack, frozen=True, kw_only=True, tag="mimic"):
    """Reports `scale` times the gradient of the honest worker with the largest one."""


class GradientBias(GradientAttack, frozen=True, kw_only=True, tag="gradient_bias"):
    """Adds `scale` gradient norms along `direction` to the gradient."""


class GradientOffset(GradientAttack, frozen=True, kw_only=True, tag="gradient_offset"):
    """Reports `direction` at `scale` times its estimate of the clip's limit."""


class HoardedShare(Attack, frozen=True, kw_only=True, tag="hoarded_share"):
    """Clips all its children to `push_factor`, and declares that."""

    push_factor: Rate = 0.0


class FalseAccusation(Attack, frozen=True, kw_only=True, tag="false_accusation"):
    """Claims to have clipped its children to a hundredth, so that they are named."""


class FalseMedians(Attack, frozen=True, kw_only=True, tag="false_medians"):
    """Reports `scale` times the medians of its workers, from which its parent derives the radii."""


class SumAttack(Attack, frozen=True, kw_only=True):
    """Alters its push.

    Attributes:
        concealment: Attributes the difference in the checksum to rounding, or to its last vote.
    """

    concealment: Literal["none", "rounding", "one_link"] = "none"


class ForgedShare(SumAttack, frozen=True, kw_only=True, tag="forged_share"):
    """Adds `scale` times the norm of its sum along `direction`.

    Attributes:
        is_throttled: Adds less after each round in which it was clipped.
    """

    is_throttled: bool = False


class SwallowedShare(SumAttack, frozen=True, kw_only=True, tag="swallowed_share"):
    """Lists its children, but pushes only `scale` times its own total."""


class FalseRefund(SumAttack, frozen=True, kw_only=True, tag="false_refund"):
    """Pushes its children's totals without their votes."""


class FalseWeight(SumAttack, frozen=True, kw_only=True, tag="false_weight"):
    """Adds `scale` to the objective weight in its vote."""


class ModelAttack(Attack, frozen=True, kw_only=True):
    """Proposes a false total as the leader, signs a colluder's, and serves one as a relay."""


class ModelScale(ModelAttack, frozen=True, kw_only=True, tag="model_scale"):
    """Replaces the total with `1 - scale` times the model, which the steps then scale."""


class ModelOffset(ModelAttack, frozen=True, kw_only=True, tag="model_offset"):
    """Adds `scale` times the largest norm of a total so far, along `direction`."""


class ModelDrift(ModelAttack, frozen=True, kw_only=True, tag="model_drift"):
    """Changes each value of the total by `scale / 64` of itself."""


class StaleModel(ModelAttack, frozen=True, kw_only=True, tag="stale_model"):
    """Serves the total of `lag_rounds` ago as a current one."""

    lag_rounds: Annotated[int, Meta(ge=1, le=10_000)] = 50


class Dissensus(ModelAttack, frozen=True, kw_only=True, tag="dissensus"):
    """Serves three totals that differ by `scale` times the true one, and signs each."""


class NonFinite(ModelAttack, frozen=True, kw_only=True, tag="non_finite"):
    """Serves and pushes the largest vectors that can be encoded."""


class InventedShare(SumAttack, frozen=True, kw_only=True, tag="invented_share"):
    """Lists `scale` workers that do not push through it, and enlarges its sum to match."""


class OmittedShare(Attack, frozen=True, kw_only=True, tag="omitted_share"):
    """As an aggregator or the leader, drops each push that lists one of `peers`.

    Attributes:
        peers: By default, the honest worker with the highest index and every fourth before it.
    """

    peers: WorkerIndexes | None = None


class PoisonedState(Attack, frozen=True, kw_only=True, tag="poisoned_state"):
    """Reports false digests of its checkpoints, and serves corrupt ones."""


class SlowRole(Attack, frozen=True, kw_only=True, tag="slow_role"):
    """Delays each computation of `operation` by `scale` liveness timeouts."""

    operation: Literal["gradients", "vectors", "optimizer"] = "optimizer"


class WithheldMessage(Attack, frozen=True, kw_only=True, tag="withheld_message"):
    """Answers every probe, but never attaches `field`."""

    field: Literal[
        "version",
        "push",
        "certificate",
        "complaints",
        "final",
        "optimizer_state",
        "decision",
        "copies",
        "receipt",
        "inputs",
    ] = "version"


class FalseEntry(Attack, frozen=True, kw_only=True, tag="false_entry"):
    """Signs an extreme or invalid `field` in its own vote."""

    field: Literal[
        "round",
        "version",
        "nonce",
        "total",
        "signature",
        "version_number",
        "next_step_index",
        "weight",
        "checksum",
        "loss",
        "seconds",
        "horizon",
        "held_seconds",
        "length",
        "failed_check",
    ]


class FalseState(Attack, frozen=True, kw_only=True, tag="false_state"):
    """Misstates `field` to every peer. A false mask has all members."""

    field: Literal[
        "term",
        "version_id",
        "short_path",
        "no_path",
        "subtree",
        "complainers",
        "finished",
        "wait_reason",
    ]


class FalseValidation(Attack, frozen=True, kw_only=True, tag="false_validation"):
    """Reports a validation loss that rises by `scale` in every round."""


class FalseComplaint(Attack, frozen=True, kw_only=True, tag="false_complaint"):
    """Asks to end every term, also in the name of all other members."""


class FalseTerm(Attack, frozen=True, kw_only=True, tag="false_term"):
    """Signs `scale` times the model as the last total of its next term, which has not begun."""


class FalseFinal(Attack, frozen=True, kw_only=True, tag="false_final"):
    """Signs such totals for all remaining rounds, in the name of all roots."""


class SharedParent(Attack, frozen=True, kw_only=True, tag="shared_parent"):
    """All colluders push to one parent: the leader, or the aggregator with this `rank` by size.

    Attributes:
        change_rounds: The rounds after which they move to the next rank.
    """

    rank: Annotated[int, Meta(ge=0)] = 0
    change_rounds: Annotated[int, Meta(ge=1)] | None = None


class FalseDecision(Attack, frozen=True, kw_only=True, tag="false_decision"):
    """As the leader, closes each round with a false `field`. A false successor is a colluder."""

    field: Literal["no_connections", "all_connections", "no_successor", "successor", "times"]


class BlindSignature(Attack, frozen=True, kw_only=True, tag="blind_signature"):
    """As a co-signer, signs every entry of its leader."""


class FalseSignature(Attack, frozen=True, kw_only=True, tag="false_signature"):
    """As a co-signer, answers with invalid signatures."""
