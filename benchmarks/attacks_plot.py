"""Plot 5% of the workers scaling or lagging: python benchmarks/attacks_plot.py DIRECTORY PLOT.png.

DIRECTORY keeps the results, as for attacks.py. The attackers hold the shards of fraud hotspots.
"""

import argparse
from itertools import chain, repeat
from pathlib import Path

import numpy as np
from attacks_trials import CURVE_INTERVAL_ROUNDS, SITE_COUNTS, Trial, run_trials
from matplotlib.figure import Figure

TITLES = {
    "gradient_scale scale=10": "5% scale their gradients by 10",
    "stale_gradient": "5% lag by 50 rounds",
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("plot_path", type=Path)
    parser.add_argument("--workers", type=int, choices=SITE_COUNTS, default=900)
    arguments = parser.parse_args()
    trials = {
        (attack, state): Trial(
            attack=attack,
            worker_count=arguments.workers,
            data="hotspots",
            is_defended=state == "on",
        )
        for attack in TITLES
        for state in ("off", "on")
    }
    results = run_trials(arguments.directory, list(trials.values()), len(trials) + 1)
    figure = Figure(figsize=(9, 4), layout="constrained")
    panels = dict(zip(TITLES, figure.subplots(1, len(TITLES), sharey=True), strict=True))
    for (attack, state), trial in trials.items():
        result, baseline = results[trial], results[trial.create_baseline()]
        # A late quarantine extends a job beyond the end of its baseline.
        reference = chain(baseline.curve, repeat(baseline.loss))
        excesses = [loss / other - 1 for loss, other in zip(result.curve, reference, strict=False)]
        rounds = CURVE_INTERVAL_ROUNDS * np.arange(1, len(excesses) + 1)
        label = f"defence {state}: {result.compute_excess(results):+.1%} at the end"
        panels[attack].plot(rounds, 100 * np.array(excesses), label=label)
        print(f"{TITLES[attack]}, {label}")
    for attack, axes in panels.items():
        axes.set(title=TITLES[attack], xlabel="round", ylabel="held-out loss above fault-free, %")
        axes.label_outer()
        axes.legend()
    figure.suptitle(f"{arguments.workers} simulated workers, logistic regression")
    figure.savefig(arguments.plot_path, dpi=110)


if __name__ == "__main__":
    main()
