"""The jobs of the campaign. They have default settings, apart from those named here."""

from collections import Counter
from dataclasses import dataclass, field

MODELS = "benchmarks.faults.sites.models"
KINDS = ("plain", "defended", "pytorch", "early_stopping", "wide_area", "long_rounds")


@dataclass
class Scenario:
    """Site 0 is always dialable. `rounds` is None for early stopping."""

    site_sizes: list
    dialed_sites: range
    rounds: int | None
    faults: tuple = ("kill", "leader", "site", "all", "pause", "partition", "add", "remove")
    factory: str | None = None
    row_count: int = 400
    shared_feature_count: int = 4
    empty_workers: range = range(0)
    step_seconds: float = 0.0
    slow_workers: tuple = ()
    delay_seconds: Counter = field(default_factory=Counter)
    bytes_per_second: dict = field(default_factory=dict)


def create_scenario(kind, generator):
    if kind in ("wide_area", "long_rounds"):
        return Scenario(
            site_sizes=[3, 3, 3, 4, 2, 5, 3],
            dialed_sites=range(1),
            rounds=400 if kind == "wide_area" else 60,
            faults=("kill", "leader"),
            factory=f"{MODELS}:DelayedTrainer",
            shared_feature_count=200,
            empty_workers=range(3),
            step_seconds=0.01 if kind == "wide_area" else 1.0,
            slow_workers=(5, 14),
            delay_seconds=Counter({1: 0.15}),
            bytes_per_second={2: 125_000},
        )
    small_layouts, large_layouts = [[2, 2, 1], [3, 2, 2], [2, 3, 3, 2]], [[7, 7, 8], [5, 6, 5, 6]]
    site_sizes = generator.choice(large_layouts if kind == "defended" else small_layouts)
    rounds = generator.choice([300, 1000, 2500] if kind == "plain" else [300, 600])
    return Scenario(
        site_sizes=site_sizes,
        dialed_sites=range(len(site_sizes) - generator.randrange(2)),
        rounds=None if kind == "early_stopping" else rounds,
        factory=f"{MODELS}:create_module" if kind == "pytorch" else None,
        row_count=2000 if kind == "early_stopping" else 400,
        delay_seconds=Counter({1: generator.choice([0.002, 0.005, 0.02])}),
    )
