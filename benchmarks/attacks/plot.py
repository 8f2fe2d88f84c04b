"""Plot 5% of the workers scaling or lagging, with the defence off and on.

Usage: python -m benchmarks.attacks.plot DIRECTORY PLOT.png [--workers N]

DIRECTORY keeps the data and the results. The attackers hold the shards of the fraud hotspots.
"""

import argparse
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from benchmarks.attacks.trials import Trial, run_trials

TITLES = {
    "gradient_scale scale=10": "5% scale their gradients by 10",
    "stale_gradient": "5% lag by 50 rounds",
}


def plot_attacks():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("plot_path", type=Path)
    parser.add_argument("--workers", type=int, default=100)
    arguments = parser.parse_args()
    fields = {"data": "hotspots", "placement": "hotspots", "worker_count": arguments.workers}
    trials = {
        (attack, state): Trial(attack=attack, is_defended=state == "on", has_curve=True, **fields)
        for attack in TITLES
        for state in ("off", "on")
    }
    results = run_trials(arguments.directory, trials.values(), len(trials) + 1)
    figure = Figure(figsize=(9, 4), layout="constrained")
    panels = dict(zip(TITLES, figure.subplots(1, len(TITLES), sharey=True), strict=True))
    for (attack, state), trial in trials.items():
        result, baseline = results[trial], results[trial.create_baseline()]
        rounds, losses = np.transpose(result.curve)
        excesses = losses / np.interp(rounds, *np.transpose(baseline.curve)) - 1
        label = f"defence {state}: {result.loss / baseline.loss - 1:+.1%} at the end"
        panels[attack].plot(rounds, 100 * excesses, label=label)
        print(f"{TITLES[attack]}, {label}")
    for attack, axes in panels.items():
        axes.set(title=TITLES[attack], xlabel="round", ylabel="held-out loss above fault-free, %")
        axes.label_outer()
        axes.legend()
    figure.suptitle(f"{arguments.workers} simulated workers, MLP")
    figure.savefig(arguments.plot_path, dpi=110)


if __name__ == "__main__":
    plot_attacks()
