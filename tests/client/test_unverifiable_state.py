"""Known issues: state that a command cannot verify, because nobody else has it."""

import shutil
from pathlib import Path

import pytest

from gradmesh.client.members import allow_member
from gradmesh.client.reported_rounds import merge_reported_rounds
from gradmesh.protocol import AmendmentConflictError
from gradmesh.provisioning.kit import load_kit, read_amendments
from tests.worker.jobs import provision_weight_job


@pytest.mark.xfail(strict=True, raises=AmendmentConflictError, reason="no worker has the first")
def test_two_copies_of_the_kits_sign_no_conflict_while_no_worker_answers(workspace):
    provision_weight_job(workspace, 2, 100)
    shutil.copytree("kits", "backup")
    allow_member(Path("kits"), 0, 2)
    allow_member(Path("backup"), 1, 2)
    membership = load_kit(Path("kits")).create_membership()
    assert membership.apply_amendments(read_amendments(Path("backup")))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each kit has its own record")
def test_a_second_kit_shows_no_lower_round_of_a_worker_without_an_address(tmp_path_factory):
    merge_reported_rounds(tmp_path_factory.mktemp("first"), {4: 58})
    assert merge_reported_rounds(tmp_path_factory.mktemp("second"), {4: 57}) == {4: 58}
