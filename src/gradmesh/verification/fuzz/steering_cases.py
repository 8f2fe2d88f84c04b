"""Cases whose operator changes the settings and finishes the job, while the faults go on."""

import dataclasses
import random

from msgspec.structs import replace

from gradmesh.protocol import ROUNDS_KEY, Amendment, Overrides, ProtocolSettings
from gradmesh.verification.fuzz.cases import FuzzCase, create_case


def create_steering_case(seed: int) -> FuzzCase:
    """Half of the jobs are extended after their end, and then have their faults again."""
    case = create_case(seed, is_continuous=seed % 2 == 1)
    scenario, rng = case.scenario, random.Random(f"steering/{seed}")
    amendments, member = list(scenario.amendments), scenario.members[0]
    keys = list(_sample_overrides(rng, scenario.settings))
    for _ in range(rng.choice((1, 1, 2, 5))):
        values = _sample_overrides(rng, scenario.settings)
        overrides = {key: values[key] for key in rng.sample(keys, rng.randint(1, 3))}
        if ROUNDS_KEY in overrides:
            keys.remove(ROUNDS_KEY)
        amendments.append((rng.random(), Amendment(0, "set", member, overrides=overrides)))
    if ROUNDS_KEY in keys and rng.random() < 0.7:
        amendments += [(rng.random(), Amendment(0, "finish", member)) for _ in range(2)]
    amendments.sort(key=lambda pair: pair[0])
    numbered = [(start, replace(item, version=i)) for i, (start, item) in enumerate(amendments, 1)]
    return dataclasses.replace(
        case,
        scenario=dataclasses.replace(scenario, amendments=numbered),
        extended_rounds=rng.choice((0, scenario.settings.rounds + rng.choice((1, 10, 40)))),
    )


def _sample_overrides(rng: random.Random, settings: ProtocolSettings) -> Overrides:
    timeout = settings.network.liveness_timeout_seconds
    return {
        "training.learning_rate": settings.learning_rate * rng.choice((0.1, 0.5, 2)),
        ROUNDS_KEY: rng.randint(1, settings.rounds),
        "training.decay_rounds": rng.choice((1, 5, 20)),
        "training.local_steps": rng.choice((1, 3, 16)),
        "network.liveness_timeout_seconds": timeout * rng.choice((0.5, 1.5)),
        "network.reroute_rounds": rng.choice((1, 8, 60)),
    }
