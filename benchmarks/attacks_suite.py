"""The attacks and strengths that the attack benchmark sweeps."""

from typing import get_args

from gradmesh.simulation.faults.attacks import Concealment


def sweep_scales(text, *scales):
    return [f"{text} scale={scale}" for scale in scales]


# The final loss must be within 2% under these, and within 5% under all others.
SCALING_AND_LAG = [
    "gradient_scale scale=10",
    "gradient_scale scale=10 hides_gradient=true",
    "stale_gradient",
    "stale_model end=0.99",
    "stale_model",
    "slow speed=0.02",
]
CONCEALMENTS = ("all_links", "one_link", "colluder", "unknown_link", "incomplete", "silence")
STATEMENT_CONCEALMENTS = tuple(
    name for name in get_args(Concealment) if name not in ("none", *CONCEALMENTS)
)
THROTTLED_FORGERY = "forged_share direction=flip scale=0.3 is_throttled=true"
# With `end=0.99`, an attack stops before the consensus phase, which separates the two effects.
MODEL_ATTACKS = [
    *sweep_scales("model_scale", 1.05, 10),
    "model_offset scale=10 direction=flip",
    "model_offset scale=10 direction=low_curvature in_null_space=true",
    "model_drift scale=0.9 direction=model",
    "model_drift scale=7 direction=model",
    "model_drift scale=7 direction=flip",
    "model_drift scale=7 direction=flip in_null_space=true",
    "model_drift scale=7 direction=flip has_decoy=true",
    *sweep_scales("dissensus", 3, 10),
    "non_finite",
]
ATTACKS = [
    *SCALING_AND_LAG,
    *sweep_scales("gradient_scale", -10, -3, 3),
    "label_flip",
    "label_flip start=0",
    "label_flip period_rounds=60",
    *sweep_scales("alie", -3, 1.5, 3, 10),
    *sweep_scales("ipm", 3, 10, 30),
    *sweep_scales("mimic", 1, 3, 10),
    "gradient_offset scale=0.9 direction=flip",
    "gradient_offset scale=0.9 direction=model has_decoy=true",
    "gradient_offset scale=0.9 direction=low_curvature",
    "gradient_offset scale=0.9 direction=low_curvature has_decoy=true",
    "gradient_offset scale=0.9 direction=used has_decoy=true",
    *sweep_scales("gradient_bias direction=low_curvature in_null_space=true", 1, 10, 100),
    *sweep_scales("gradient_bias direction=used in_null_space=true", 1, 3, 10, 30),
    *sweep_scales("gradient_bias direction=used in_null_space=true cancel_rounds=25", 10, 20),
    "gradient_bias direction=used in_null_space=true scale=30 start=0.6",
    "gradient_bias direction=used in_null_space=true extra_pushes=16 scale=100",
    # A cancellation of 70 rounds suits the audit period of 900 workers.
    *(
        f"gradient_bias direction=used in_null_space={is_hidden} extra_pushes=16 {timing}"
        for is_hidden in ("true", "false")
        for timing in ("cancel_rounds=27 scale=15", "cancel_rounds=70 scale=30")
    ),
    *sweep_scales("late_cancel direction=flip", 1.2, 1.5, 2, 5),
    *sweep_scales("late_cancel direction=flip declared_part=0.45", 1, 1.5),
    *sweep_scales("shrinking_excess direction=flip", 1.2, 10),
    "shrinking_excess scale=10 direction=flip start=0.7",
    "hoarded_share",
    *sweep_scales("forged_share direction=flip", 0.05, 1),
    "forged_share direction=flip scale=5 start=0.85",
    "forged_share direction=low_curvature in_null_space=true",
    *(f"forged_share direction=flip concealment={name}" for name in CONCEALMENTS),
    *(
        f"{THROTTLED_FORGERY} concealment={name}"
        for name in ("colluder", "unknown_link", "incomplete", *STATEMENT_CONCEALMENTS)
    ),
    *(
        f"{THROTTLED_FORGERY} withholds_receipts=true concealment={name}"
        for name in ("none", "no_statement", "disputed_link", "incomplete")
    ),
    "forged_share direction=low_curvature scale=0.03 is_throttled=true concealment=incomplete",
    "swallowed_share",
    "repeated_share",
    "false_refund",
    "false_weight scale=5",
    "false_accusation",
    "false_response",
    *(f"{attack} end=0.99" for attack in MODEL_ATTACKS),
    *MODEL_ATTACKS,
]
# Ordinary faults and allowances, with no attacker.
HONEST_CASES = [
    {"data": "tenfold"},
    {"data": "tenfold", "is_half_outbound": True},
    {"data": "hotspots"},
    {"data": "tiny"},
    {"data": "site_rules"},
    {"data": "generated"},
    {"data": "tenfold", "attack": "partition start=0.15 end=0.7"},
    {"data": "extreme", "allowance": 1.0},
    {"data": "extreme"},
    {"data": "extreme", "allowance": 50.0},
]
