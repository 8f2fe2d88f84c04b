"""The attacks of the benchmark, by the bound that applies to them."""

from typing import get_args, get_type_hints

from gradmesh.simulation import faults


def sweep_key(text, key, *values):
    return [f"{text} {key}={value}" for value in values]


def sweep_fields(attack_type, key="field"):
    values = get_args(get_type_hints(attack_type)[key])
    return sweep_key(attack_type.__struct_config__.tag, key, *values)


def list_cases(attacks, *roles, **options):
    return [{"attack": attack, "role": r, **options} for attack in attacks for r in roles or [""]]


def sweep_directions(text, *directions):
    attacks = sweep_key(text, "direction", *directions)
    shapes = get_args(get_type_hints(faults.Attack)["shape"])
    return [shaped for attack in attacks for shaped in sweep_key(attack, "shape", *shapes)]


# The clip scales this vector exactly to its limit.
OVERSHOOT = "gradient_bias scale=100"
DISGUISED = f"{OVERSHOOT} shape=even cancels_growth=all"
LOSS_DIRECTIONS = ("ascent", "adam_ascent", "newton")
FORGED_SUM = "forged_share concealment=rounding"
SUM_ATTACKS = [
    "swallowed_share concealment=rounding",
    f"{FORGED_SUM} scale=10 direction=newton shape=even cancels_growth=all",
]
GROUPS = {
    "honest": [{}, {"has_wrong_labels": True, "is_defended": False}],
    "stopping": list_cases(
        ["", *sweep_key("false_validation", "scale", -1, 1)], has_early_stopping=True
    ),
    "simple": list_cases(["gradient_scale scale=10", "stale_gradient"]),
    # The worst attacks of workers that a search at 20 workers has found, for the larger jobs.
    "worst": list_cases(
        [
            f"{OVERSHOOT} direction=model shape=even",
            *sweep_key(DISGUISED, "direction", "used", "newton", "newton has_holdout=true"),
            f"{DISGUISED} direction=newton has_holdout=true start=0",
            f"{DISGUISED} direction=adam_ascent has_holdout=true has_decoy=true",
            f"{DISGUISED} direction=newton has_holdout=true cancels_fold=true",
        ]
    ),
    "workers": list_cases(
        [
            "gradient_scale scale=-10",
            "label_flip",
            "label_flip period_rounds=60",
            "label_flip extra_pushes=16",
            *sweep_key("alie", "scale", -3, 1.5, 10),
            *sweep_key("ipm", "scale", 3, 30),
            "mimic scale=3",
            *sweep_key(OVERSHOOT, "direction", "flip", "low_curvature"),
            *sweep_key("gradient_bias scale=-100", "direction", "model", "flip"),
            *sweep_key(f"{OVERSHOOT} is_alternating=true", "direction", "flip", "used"),
            *sweep_key("gradient_offset scale=0.9", "direction", "used", "newton shape=even"),
            "non_finite",
            *sweep_directions(OVERSHOOT, "random", "used", "model", *LOSS_DIRECTIONS),
        ]
    ),
    "oracle": list_cases(sweep_directions(f"{OVERSHOOT} has_holdout=true", *LOSS_DIRECTIONS)),
    "victim": list_cases(
        [
            "gradient_offset scale=0.95 has_holdout=true direction=ascent",
            f"{OVERSHOOT} has_holdout=true direction=ascent shape=metric",
        ],
        has_victim=True,
    ),
    "aggregators": list_cases(
        [
            *sweep_key(f"{FORGED_SUM} scale=10", "direction", "flip", "used", "ascent", "newton"),
            *sweep_key("forged_share direction=flip", "concealment", "none", "one_link"),
            "swallowed_share concealment=rounding",
            "false_refund concealment=rounding",
            "false_weight scale=1000",
            "invented_share scale=8 concealment=rounding + label_flip",
            "invented_share scale=1000 concealment=rounding + label_flip",
            "false_weight scale=1000 + label_flip scale=1000",
            f"{FORGED_SUM} scale=10 direction=ascent is_throttled=true",
            "gradient_scale scale=10 hides_gradient=true",
            "false_medians scale=0",
            f"{FORGED_SUM} scale=1000 direction=flip + false_medians scale=1000",
            "hoarded_share",
            "false_accusation",
            "omitted_share",
        ],
        "aggregator:3",
        "aggregator:4",
    ),
    "collusion": [
        *list_cases(
            f"{attack} + shared_parent rank={rank}"
            for attack in (
                "label_flip scale=100",
                "gradient_scale scale=0",
                "gradient_bias direction=newton scale=100",
            )
            for rank in (0, 1)
        ),
        *list_cases(SUM_ATTACKS, "leader:4,aggregator:4"),
        *list_cases([f"{a} + shared_parent change_rounds=8" for a in SUM_ATTACKS], "aggregator:4"),
    ],
    "cosigners": list_cases(
        [
            "blind_signature",
            "false_signature",
            "withheld_message field=receipt",
            "slow_role scale=5",
        ],
        "cosigner:3",
    ),
    "roots": list_cases(
        [
            "model_scale scale=1.05",
            "model_offset direction=flip",
            "model_offset direction=flip + blind_signature",
            *sweep_key("model_drift direction=newton", "scale", 0.002, 1),
            "omitted_share + false_decision field=no_successor",
            "omitted_share + false_decision field=successor",
            "slow_role scale=0.1 + false_decision field=no_successor",
            *sweep_fields(faults.FalseDecision),
            "stale_model",
            "dissensus scale=10",
            "non_finite",
            "poisoned_state",
            "omitted_share",
            *sweep_key("slow_role", "scale", 0.1, 5),
            *sweep_fields(faults.WithheldMessage),
        ],
        "leader:3",
    ),
    "delays": list_cases(
        [
            *sweep_key("slow_role operation=gradients", "scale", 0.01, 0.03, 0.4),
            *sweep_key("slow_role operation=vectors", "scale", 0.005, 0.015, 0.04),
            *sweep_key("withheld_message field=push", "end", 0.6, 0.95),
            "withheld_message field=push period_rounds=100",
            "slow_role operation=vectors scale=0.015 period_rounds=20",
            "gradient_scale extra_pushes=16",
            *(
                f"slow_role scale=0.02 + slow_role operation=vectors scale=0.005 + {attack}"
                for attack in (
                    "withheld_message field=push end=0.95",
                    "slow_role operation=gradients scale=0.4 + false_decision field=times",
                )
            ),
        ],
        "leader:3",
    ),
    "protocol": [
        *list_cases(
            [*sweep_fields(faults.FalseEntry), *sweep_fields(faults.FalseState)], "aggregator:3"
        ),
        *list_cases(["false_complaint", "false_term", "false_final"]),
        *list_cases(
            [
                *sweep_key("withheld_message", "field", "version", "push", "final"),
                *sweep_key("slow_role scale=0.1", "operation", "gradients", "vectors"),
                "false_entry field=total period_rounds=20",
                "withheld_message + false_state field=wait_reason",
                "model_scale scale=2",
            ],
            "aggregator:3",
        ),
        *list_cases(["false_validation"], has_early_stopping=True),
    ],
}
