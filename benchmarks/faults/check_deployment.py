"""Checks a job that ran on separate machines, from the directories collected from them.

    python -m benchmarks.faults.check_deployment JOB KITS --states STATE... --histories HISTORY...

Prints the offline audit, the history checker's report, and the held-out loss beside that of
central training. Exits with 1 if the audit or the checker fails.
"""

import argparse
import sys
from pathlib import Path

from gradmesh.audit.replay import audit_durable_states
from gradmesh.client.report import evaluate_holdout
from gradmesh.client.states import read_durable_state, read_state_directory
from gradmesh.data.shards import find_shards
from gradmesh.provisioning.kit import load_kit, read_manifest
from gradmesh.training.central import train_centrally
from gradmesh.verification.history.checker import check_history
from gradmesh.worker.job_worker import create_checked_trainer, create_sampler
from gradmesh.worker.publication import read_final_model


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("kits", type=Path)
    parser.add_argument("--states", type=Path, nargs="+", required=True)
    parser.add_argument("--histories", type=Path, nargs="+", required=True)
    parser.add_argument("--damaged-disks", type=int, nargs="*", default=[])
    return parser.parse_args()


def print_losses(manifest, job_directory, model):
    holdout_path = job_directory / manifest.job.data.holdout
    shards = find_shards(manifest.job.data, job_directory)
    samplers = [create_sampler(manifest, index, path) for index, path in enumerate(shards)]
    central = train_centrally(create_checked_trainer(manifest), samplers, manifest.job.training)
    central_loss = evaluate_holdout(manifest, central, holdout_path).log_loss
    loss = evaluate_holdout(manifest, model, holdout_path).log_loss
    print(f"held-out loss {loss:.5f}, central {central_loss:.5f} ({loss / central_loss - 1:+.2%})")


def main():
    arguments = parse_arguments()
    manifest = read_manifest(arguments.kits)
    stored = filter(None, map(read_durable_state, arguments.states))
    states = {state.hard_state.owner.index: state for state in stored}
    models = [read_state_directory(path, read_final_model) for path in arguments.states]
    models = [model for model in models if model is not None]
    print(f"{len(models)} of {len(states)} workers finished")
    audit = audit_durable_states(states, load_kit(arguments.kits).create_membership())
    print(audit)
    history = check_history(
        arguments.histories, damaged_disks=arguments.damaged_disks, expect_final=True
    )
    print(history, flush=True)
    print_losses(manifest, arguments.job.parent, models[0])
    sys.exit(not (audit.passed and history.passed))


if __name__ == "__main__":
    main()
