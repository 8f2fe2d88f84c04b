"""Weight tests with 5% liars: `python -m gradmesh.gossip.testing.liar_trials 20`."""

import argparse
import logging
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial

import numpy as np

from gradmesh.arrays import Buffer
from gradmesh.gossip.heartbeats import Phase
from gradmesh.gossip.messages import decode_message, encode_message
from gradmesh.gossip.testing import liars
from gradmesh.gossip.testing.quadratic import create_topology, create_weight_test
from gradmesh.gossip.testing.simulated_worker import SimulatedWorker, find_named_workers
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.protocol import GenerationConfig, NetworkConfig, ProtocolSettings
from gradmesh.simulation.faults import DiskLoss, Fault, FaultPlan, Partition, Pause
from gradmesh.verification.gossip_history import History, check_history
from gradmesh.verification.gossip_history.recorder import Recorder

TIMEOUT_SECONDS = 0.3
_SITE_COUNT = 2
# A trial ends after this many times the duration of its rounds.
_MAX_SLOWDOWN = 4


@dataclass(frozen=True, slots=True)
class Trial:
    """What the honest workers experienced.

    Attributes:
        seconds: The simulated duration, or None if an honest worker did not finish.
        clock_lead: How far a position exceeded the most rounds that any worker had computed.
        weight_error: The largest relative deviation of an honest weight from the mean of those.
        model_error: The largest absolute value in any published model. True values are below 1.
        snapshot_count: The number of different audit snapshots that a typical worker took.
        mixing_rounds: The rounds of training that followed the last reset during training.
    """

    seconds: float | None
    clock_lead: int
    weight_error: float
    model_error: float
    reset_count: int
    snapshot_count: int
    accused_workers: set[int]
    violations: list[str]
    mixing_rounds: int


class _HonestRecorder(Recorder):
    """The checker verifies no signature, so it must not take forged notices for arrivals."""

    def __init__(
        self, index: int, history: History, liar_type: type[liars.Liar], liar_indexes: range
    ) -> None:
        super().__init__(index, history.events.setdefault(index, []).append)
        self._forgers = liar_indexes if liar_type is liars.RefusalForger else ()

    def observe_receive(self, peer: int, payload: Buffer) -> None:
        if peer in self._forgers:
            message = decode_message(payload)
            message.header.notices = []
            payload = bytes(encode_message(message))
        super().observe_receive(peer, payload)


def run_trial(liar_type: type[liars.Liar], worker_count: int, rounds: int, seed: int = 0) -> Trial:
    """Run a trial in which the first workers of the first site are of `liar_type`."""
    liar_indexes, history = range(worker_count // 20), History()
    settings = ProtocolSettings(
        rounds=rounds,
        seed=seed,
        network=NetworkConfig(liveness_timeout_seconds=TIMEOUT_SECONDS, start_timeout_seconds=1.0),
        generations=GenerationConfig(absence_rounds=40, reset_interval_rounds=15, audit_rounds=50),
    )
    scenario = create_weight_test(
        settings,
        create_topology([worker_count // _SITE_COUNT] * _SITE_COUNT),
        learning_rate=0.1,
        seed=seed,
        faults=FaultPlan(faults=_create_faults(liar_type, worker_count)),
        create_observer=partial(
            _HonestRecorder, history=history, liar_type=liar_type, liar_indexes=liar_indexes
        ),
        core_types=dict.fromkeys(liar_indexes, liar_type),
    )
    simulator = Simulator(scenario)
    honest = [worker for index, worker in simulator.workers.items() if index not in liar_indexes]
    clock_lead, model_error, snapshots = 0, 0.0, set()
    deadline = _MAX_SLOWDOWN * rounds * scenario.timing.round_seconds
    while simulator.queue.now < deadline and not all(map(_has_finished, honest)):
        simulator.step()
        states = [w.core.published for w in honest if w.core and w.core.published]
        position = max((state.progress.position for state in states), default=0)
        clock_lead = max(clock_lead, position - max(worker.round_count for worker in honest))
        model_error = max([model_error, *(float(np.abs(state.model).max()) for state in states)])
        snapshots |= {state.audit_term.version for state in states[-1:] if state.audit_term}
    seconds = simulator.queue.now if simulator.queue.now < deadline else None
    disks = [state for index, state in simulator.read_states().items() if index not in liar_indexes]
    weights = np.array([state.model[len(liar_indexes) :] for state in disks])
    damaged_disks = [index for _, index in simulator.schedule.iterate_targets(DiskLoss)]
    report = check_history(history, damaged_disks=damaged_disks, liars=liar_indexes)
    end = rounds + disks[0].progress.extension_rounds
    return Trial(
        seconds,
        clock_lead,
        float(np.abs(weights / weights.mean() - 1).max()),
        model_error,
        max(len(state.ledger.accounts.history) for state in disks) - 1,
        len(snapshots),
        find_named_workers(honest, "liar", "accusation"),
        [str(violation) for violation in report.violations],
        min(end - start for _, start in disks[0].ledger.accounts.history if start < end),
    )


def _create_faults(liar_type: type[liars.Liar], worker_count: int) -> tuple[Fault, ...]:
    """Return the faults that give a liar its opportunity."""
    indexes = tuple(range(worker_count))
    if liar_type is liars.ReplacementPoisoner:
        return (
            Pause(workers=indexes[worker_count // 20 : worker_count * 2 // 5], start=0.1, end=0.4),
        )
    if liar_type is liars.GenerationJumper:
        return (DiskLoss(workers=indexes[-1:], start=0.2),)
    if liar_type in (liars.RefusalForger, liars.RelayFlooder):
        first, second = indexes[worker_count // 4 :: 2], indexes[worker_count // 4 + 1 :: 2]
        return (Partition(workers=first, peers=second, start=0.2, end=0.5),)
    return ()


def _has_finished(worker: SimulatedWorker) -> bool:
    return worker.phase == Phase.FINISHED or worker.last_status is not None


def main() -> None:
    liar_types = {t.__name__: t for t in (*liars.LIAR_TYPES, *liars.LATE_LIAR_TYPES)}
    liar_types["Honest"] = liars.Liar
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("worker_count", type=int)
    parser.add_argument("--liars", nargs="+", choices=liar_types, default=list(liar_types))
    parser.add_argument("--rounds", type=int, default=400)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    run = partial(
        run_trial, worker_count=arguments.worker_count, rounds=arguments.rounds, seed=arguments.seed
    )
    with ProcessPoolExecutor(arguments.processes) as executor:
        trials = executor.map(run, [liar_types[name] for name in arguments.liars])
        for name, trial in zip(arguments.liars, trials, strict=True):
            duration = "unfinished" if trial.seconds is None else f"{trial.seconds:.2f} s"
            print(
                f"{name:20} {duration:>10}, clock +{trial.clock_lead}, weights "
                f"{trial.weight_error:.2%}, model {trial.model_error:.2g}, "
                f"{trial.reset_count} resets, the last {trial.mixing_rounds} rounds early, "
                f"{trial.snapshot_count} snapshots, accused {sorted(trial.accused_workers)}, "
                f"{len(trial.violations)} violations",
                flush=True,
            )


if __name__ == "__main__":
    main()
