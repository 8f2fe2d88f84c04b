"""Which start checkpoints of other workers a worker accepts."""

import dataclasses
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.migration.checkpoints import compute_rank, extract_version, write_start_checkpoint
from gradmesh.migration.memory_store import MemoryStore
from gradmesh.migration.verification import StartVerifier
from gradmesh.migration.versions import GossipVersion, Header
from gradmesh.protocol import LearnerState, encode_job_state, read_checkpoint
from gradmesh.provisioning.kit import load_kit
from gradmesh.worker.signer import CertificateSigner
from tests.compatibility.archives import TREE_RELEASES, create_context, extract_job, read_start


def read_version(path):
    return extract_version(read_start(path)[1])


def offer_version(version, own_version=None, **checkpoint_changes):
    context, store = create_context("run/workers/0"), MemoryStore()
    owner = read_start("run/workers/0")[0].hard_state.owner
    credentials = load_kit(Path("run/kits")).credentials
    signer = CertificateSigner(owner.job_id, credentials, context.membership)
    checkpoint = read_checkpoint(store, write_start_checkpoint(store, version, owner, context))
    checkpoint = dataclasses.replace(checkpoint, **checkpoint_changes)
    StartVerifier(context, owner, signer).verify_offer(lambda: own_version, checkpoint)


def replace_header(version, name, value):
    fields = list(version.header_fields)
    fields[Header.__struct_fields__.index(name)] = value
    return replace(version, header_fields=fields)


def scale_model(version, factor):
    return (factor * np.frombuffer(version.model, np.float32)).tobytes()


@pytest.mark.parametrize("release", TREE_RELEASES)
def test_a_signed_version_is_accepted_only_unaltered(workspace, release):
    extract_job("defended_run", release)
    version, final = read_version("run/workers/1"), read_version("finished/workers/1")
    offer_version(version)
    offer_version(final)

    for forged, message in [
        (
            replace(version, current=replace(version.current, model=scale_model(version, 2))),
            "digest",
        ),
        (replace_header(version, "number", 10**6), "not signed by the roots"),
        (replace_header(version, "cosignatures", []), "not signed by the roots"),
        (replace(version, final_votes=final.final_votes), "no quorum"),
        (replace(final, final_votes=final.final_votes[:1] * 20), "no quorum"),
    ]:
        with pytest.raises(ValueError, match=message):
            offer_version(forged)
    with pytest.raises(ValueError, match="not the conversion"):
        offer_version(version, learner_state=LearnerState(np.ones(20, np.float32)))


def test_a_job_that_never_ran_gossip_refuses_an_unsigned_version(workspace):
    extract_job("absence_run", "0.5.0")
    numbers = dict.fromkeys(("index", "position", "round", "step_index"), 1)
    version = GossipVersion(
        model=bytes(16), membership_version=0, missing_workers=(), is_final=True, **numbers
    )

    with pytest.raises(ValueError, match="is not signed"):
        offer_version(version)


def test_a_defended_worker_accepts_only_a_gossip_version_like_its_own(workspace):
    extract_job("attacked_run")
    own, version = read_version("run/workers/2"), read_version("run/workers/1")
    offer_version(version, own)
    offer_version(version, None)

    for changes, own_version in [
        ({"model": scale_model(version, -1)}, own),
        ({"model": scale_model(version, np.nan)}, own),
        ({"round": 10**6}, own),
        ({"position": 10**6}, own),
        ({"is_final": True}, own),
        ({"is_final": True}, None),
    ]:
        with pytest.raises(ValueError, match="not similar"):
            offer_version(replace(version, **changes), own_version)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="honest gossip models can differ that much"
)
def test_one_worker_cannot_move_the_start_model_of_a_gossip_job(workspace):
    extract_job("attacked_run")
    own, version = read_version("run/workers/2"), read_version("run/workers/1")
    forged = replace(version, model=scale_model(own, 0.6), position=own.position + 1)

    with pytest.raises(ValueError, match="not similar"):
        offer_version(forged, own)


@pytest.mark.parametrize("release", TREE_RELEASES)
def test_ranks_order_the_versions_and_equal_ones_give_equal_checkpoints(workspace, release):
    starts = [read_start(path) for path in extract_job("defended_run", release)]
    versions = sorted((extract_version(checkpoint) for _, checkpoint in starts), key=compute_rank)

    keys = [(v.is_final, v.header.term, v.header.number) for v in versions]
    assert keys == sorted(keys)
    assert len({state.base for state, _ in starts}) == len(set(keys)) > 1
    assert len({encode_job_state(state.head) for state, _ in starts}) == len(set(keys))
