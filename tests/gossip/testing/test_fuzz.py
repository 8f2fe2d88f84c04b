"""A fixed subset of the fuzz seeds, and proof that the fuzzer's own checks can fail."""

import pytest

from gradmesh.gossip.admission import GenerationGate
from gradmesh.gossip.joining import JoinGate
from gradmesh.gossip.testing import fuzz
from gradmesh.simulation.faults import DiskCorruption, DiskLoss, Kill, Partition
from gradmesh.storage.log import CommitLog
from tests.gossip.cluster import (
    WEIGHT_TOLERANCE,
    Cluster,
    IndexedCore,
    create_scenario,
)

# In seed 160, a dead worker's disk is the only record of a loss. Seed 552 mixes slowly.
SEEDS = [*range(12), 160, 369, 552, 1672, 2709]
# The clock runs on without the only root, and seed 4609 loses every disk with the defence on.
SEEDS += [1501, 2740, 5527, 4609]
# Positions fall below that of a snapshot whose terms are incomplete.
SEEDS += [10269]
# Only an added member keeps its disk.
SEEDS += [11170, 11512]
# Several disks are damaged at once.
SEEDS += [2564, 3615, 5587, 7646, 7682, 8436, 3_000_152, 3_000_248, 3_000_508]
# Slow links to a single root, a restart from an old checkpoint, and a core whose other worker dies.
LATE_SEEDS = [5_020_360, 5_021_191, 5_021_440, 5_020_887]
# A worker that is killed in the last rounds keeps its weight.
LATE_SEEDS += [5_020_806]
# A worker with an old disk starts just as its only relay resumes.
LATE_SEEDS += [5_020_852]
# A member is added late to a site that mixes slowly.
LATE_SEEDS += [5_000_679]
# The only dialable worker is behind slow links that lose a fifth of the messages.
LATE_SEEDS += [5_000_948]
STALL_SEEDS = {
    "a worker with a lost disk returns in a later generation": 7_001_102,
    "stalled workers hold the shares of a slow one": 7_000_008,
    "one of 20 workers loses its third disk": 7_000_089,
    "pauses in the warm-up": 7_000_056,
    "repeated long absences": 7_000_145,
    "a deferred reset for a lost disk": 7_000_014,
    "a slow worker's lost disk": 7_000_047,
    "three of 20 workers stall": 7_000_149,
}


@pytest.mark.parametrize("seed", SEEDS)
def test_random_faults_cause_no_violation(seed):
    assert fuzz.check_seed(seed).violations == []


@pytest.mark.parametrize("seed", LATE_SEEDS)
def test_late_faults_need_no_longer_run(seed):
    outcome = fuzz.check_seed(seed)
    assert (outcome.violations, outcome.length_factor) == ([], 1)


@pytest.mark.parametrize("seed", STALL_SEEDS.values(), ids=STALL_SEEDS)
def test_weights_are_equal_with_a_decaying_learning_rate(seed):
    assert fuzz.check_seed(seed).violations == []


@pytest.mark.parametrize(("start", "is_accepted"), [(0.5, False), (0.95, True)])
def test_only_a_worker_that_is_killed_late_may_keep_its_weight(monkeypatch, start, is_accepted):
    monkeypatch.setattr(GenerationGate, "start_generation", lambda *_: None)
    scenario = create_scenario(Kill(workers=(0,), start=start))
    assert (fuzz.run_weight_test(scenario).weight_error < WEIGHT_TOLERANCE) == is_accepted


def test_late_convergence_fails_on_a_topology_that_mixes_fast(monkeypatch):
    class SlowRecoveryCore(IndexedCore):
        """Has a planted bug: after a restart, it applies a wrong correction for 700 rounds."""

        faulty_round_count = None

        def start_round(self, now):
            if self.faulty_round_count is None:
                self.faulty_round_count = 700 if self.state.progress.round else 0
            if (task := super().start_round(now)) and self.faulty_round_count:
                self.faulty_round_count -= 1
                task.correction[0] += 1
            return task

    scenario = create_scenario(Kill(workers=(0,), start=0.1, end=0.1), core_type=SlowRecoveryCore)
    monkeypatch.setattr(fuzz, "create_random_scenario", lambda _: scenario)
    (violation,) = fuzz.check_seed(0).violations
    assert violation.startswith("a weight is off by")


@pytest.mark.parametrize("damaged_disks", [(), (1,)])
def test_final_audit_covers_a_worker_that_never_returns(damaged_disks):
    faults = [DiskLoss(workers=(index,), start=0.4) for index in damaged_disks]
    cluster = Cluster(create_scenario(Kill(workers=(0,), start=0.2), *faults))
    cluster.run()
    arguments = (cluster, [1, 2, 3, 4], set(damaged_disks))
    assert fuzz.check_final_audit(*arguments) == []
    states = cluster.read_states()
    states[0].ledger.balance[0] += 1
    cluster.read_states = lambda: states
    assert "worker 0: its balance differs" in fuzz.check_final_audit(*arguments)[0]


def test_fall_is_a_violation_if_the_worker_could_have_waited_for_a_witness(monkeypatch):
    faults = DiskLoss(workers=(0, 1), start=0.2), Partition(workers=(0, 1), start=0.19, end=0.3)
    monkeypatch.setattr(JoinGate, "is_open", lambda *_: True)
    violations = fuzz.run_weight_test(create_scenario(*faults)).violations
    assert any("could have waited for the witnesses [2, 3, 4]" in text for text in violations)


def test_fall_is_a_violation_if_the_log_was_only_corrupt(monkeypatch):
    scenario = create_scenario(DiskCorruption(workers=tuple(range(5)), start=0.2))
    monkeypatch.setattr(CommitLog, "salvage", lambda _: None)
    violations = fuzz.run_weight_test(scenario).violations
    assert any("its own log had that round" in text for text in violations)


def test_the_consensus_phase_leaves_an_epoch_in_which_a_minority_pulls_only_from_itself():
    assert not fuzz.check_seed(3299).violations
