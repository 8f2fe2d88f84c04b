"""Versions are compared on a worker's current validation rows, whatever the level of their loss."""

import dataclasses
from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gradmesh.simulation.simulator import Simulator
from tests.protocol.cluster import create_settings, create_simulator, get_final_header


@pytest.mark.parametrize(("offset", "best_position"), [(100, 150), (-100, 40)])
def test_offset_of_a_restarted_workers_loss_is_ignored(offset, best_position):
    faults = [{"kind": "kill", "workers": list(range(6)), "start": 0.18, "end": 0.18}]
    settings = replace(create_settings(400), validation_rounds=10)
    scenario = create_simulator("flat", faults=faults, settings=settings).scenario
    start_counts = Counter()

    def create_learner(index):
        source, optimizer = scenario.create_learner(index)
        start_counts[index] += 1
        has_new_rows = index == 1 and start_counts[index] > 1

        def compute_gradient(task):
            loss = 1 + abs(task.position - best_position) / 100 + offset * has_new_rows
            loss = loss if task.needs_validation else None
            return dataclasses.replace(source.compute_gradient(task), validation_loss=loss)

        return SimpleNamespace(compute_gradient=compute_gradient), optimizer

    simulator = Simulator(dataclasses.replace(scenario, create_learner=create_learner))
    simulator.run_until_finished()
    assert start_counts[1] == 2
    assert get_final_header(simulator).progress.restored_position == best_position


@pytest.mark.parametrize(("offset", "best_position"), [(100, 150), (-100, 40)])
def test_best_version_is_validated_again_on_revised_rows(offset, best_position):
    settings = replace(create_settings(400), validation_rounds=10)
    scenario = create_simulator("flat", settings=settings).scenario

    def create_learner(index):
        source, optimizer = scenario.create_learner(index)
        revision = 0

        def compute_gradient(task):
            nonlocal revision
            revision |= task.position > 65
            loss = abs(task.position - (best_position if revision else 40)) / 100
            loss = 1 + loss + offset * revision if task.needs_validation else None
            gradient = source.compute_gradient(task)
            return dataclasses.replace(gradient, validation_loss=loss, validation_revision=revision)

        return SimpleNamespace(compute_gradient=compute_gradient), optimizer

    simulator = Simulator(dataclasses.replace(scenario, create_learner=create_learner))
    simulator.run_until_finished()
    assert get_final_header(simulator).progress.restored_position == best_position
