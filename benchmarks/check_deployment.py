"""Checks a job that ran on separate machines, from the directories collected from them.

    python benchmarks/check_deployment.py JOB KITS --states STATE... --histories HISTORY...

Prints the offline audit, the history checker's report, and the worst held-out loss beside that of
central training. Exits with 1 if the audit or the checker fails.
"""

import argparse
import sys
from pathlib import Path

from gradmesh.client.report import evaluate_holdout
from gradmesh.data.shards import find_shards
from gradmesh.provisioning.kit import read_manifest
from gradmesh.training.central import train_centrally
from gradmesh.verification.history.checker import check_history
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler

EVALUATED_MODEL_COUNT = 10


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("kits", type=Path)
    parser.add_argument("--states", type=Path, nargs="+", required=True)
    parser.add_argument("--histories", type=Path, nargs="+", required=True)
    parser.add_argument("--damaged-disks", type=int, nargs="*", default=[])
    parser.add_argument("--attackers", type=int, nargs="*", default=[])
    return parser.parse_args()


def print_losses(manifest, job_directory, states):
    holdout_path = job_directory / manifest.job.data.holdout
    shards = find_shards(manifest.job.data, job_directory)
    samplers = [create_sampler(manifest, index, path) for index, path in enumerate(shards)]
    central = train_centrally(create_checked_trainer(manifest), samplers, manifest.job.training)
    central_loss = evaluate_holdout(manifest, central, holdout_path).log_loss
    # The models farthest from one of them bound the rest.
    models = sorted((s.model for s in states), key=lambda m: abs(m - states[0].model).max())
    selected = [models[0], *models[-EVALUATED_MODEL_COUNT:]]
    loss = max(evaluate_holdout(manifest, model, holdout_path).log_loss for model in selected)
    print(f"held-out loss {loss:.5f}, central {central_loss:.5f} ({loss / central_loss - 1:+.2%})")


def main():
    arguments = parse_arguments()
    manifest = read_manifest(arguments.kits)
    states = {state.ledger.index: state for state in map(read_state, arguments.states) if state}
    honest = [state for index, state in states.items() if index not in arguments.attackers]
    finished_count = sum(state.progress.is_finished for state in honest)
    print(f"{finished_count} of {len(honest)} honest workers finished")
    print("resets:", [generation.cause for generation, _ in honest[0].ledger.accounts.history[1:]])
    audit = audit_states(states, [member.index for member in manifest.members])
    print(audit)
    history = check_history(
        arguments.histories, damaged_disks=arguments.damaged_disks, expect_delivery=True
    )
    print(history, flush=True)
    print_losses(manifest, arguments.job.parent, honest)
    sys.exit(not (audit.passed and history.passed))


if __name__ == "__main__":
    main()
