"""Clipping shows in the applied weights, and every audit accounts for it."""

import numpy as np
import pytest
from msgspec.structs import replace

from gradmesh.kernels.hashing import MASK_64
from gradmesh.kernels.shares import Blocks, decode_share, encode_share, sum_shares
from gradmesh.protocol import create_status
from gradmesh.protocol.reduce import aggregator, summing
from gradmesh.protocol.reduce.blocks import sketch_vector
from gradmesh.protocol.reduce.clipping import ClipResult
from gradmesh.protocol.wire.pushes import CLIP_DENOMINATOR
from gradmesh.simulation.weight_test import create_weight_test
from gradmesh.verification.fuzz.cases import FuzzCase
from gradmesh.verification.fuzz.trial import Trial
from gradmesh.verification.history import check_history
from tests.kernels.reference import compute_checksum
from tests.protocol.cluster import create_settings, get_final_state, list_nodes
from tests.verification.test_planted_bugs import CHAIN, declare_vector_as_rounding, wrap_function

# Worker 2 aggregates workers 3 and 4, so it scales its own total, and the root scales its sum.
FACTORS = {2: 0.8, 4: 0.5}
EXPECTED_WEIGHTS = [1, 1, 0.64, 0.8, 0.4]


@pytest.fixture(autouse=True)
def use_fixed_factors(monkeypatch):
    def list_factors(inputs, *_):
        return ClipResult([FACTORS.get(next(iter(item.weights)), 1.0) for item in inputs])

    monkeypatch.setattr(summing, "compute_clip", list_factors)


def run_trial(rounds=40):
    trial = Trial(FuzzCase(create_weight_test(create_settings(rounds), CHAIN), ()))
    trial.run_until_finished()
    return trial.simulator, {rule for rule, _ in check_history(trial.history).violations}


@pytest.mark.parametrize("bits", [4, 8, 16, 32, 64])
@pytest.mark.parametrize(("scale", "shift"), [(1e-9, 0), (1, 0), (3e4, 10)])
@pytest.mark.parametrize("numerator", [0, 1, 40_000, CLIP_DENOMINATOR - 1])
def test_a_scaled_share_has_the_scaled_checksum(bits, scale, shift, numerator):
    share = encode_share(scale * np.random.default_rng(0).standard_normal(640), bits)
    values, output = decode_share(share, 640) << shift, Blocks(b"", 640, shift=shift)
    terms = [Blocks(share, 640, shift=shift)]
    result = sum_shares(terms, [numerator], CLIP_DENOMINATOR, output, 64, 0.0)
    total = (values * (numerator / CLIP_DENOMINATOR)).astype(np.int64)
    errors = total - (decode_share(result.share, 640) << shift)
    assert np.abs(errors).max() < 2**shift
    assert result.rounding_checksum == compute_checksum(errors)
    expected = numerator * compute_checksum(values) - result.clip_checksum
    assert (CLIP_DENOMINATOR * compute_checksum(total) - expected) & MASK_64 == 0


def test_the_reported_weights_are_those_in_the_model():
    simulator, rules = run_trial(300)
    audit, model = simulator.audit(), simulator.get_final_models()[0]
    np.testing.assert_allclose(model / model.max(), EXPECTED_WEIGHTS, atol=0.005)
    np.testing.assert_allclose(list(audit.applied_weights.values()), EXPECTED_WEIGHTS, atol=0.005)
    assert (rules, audit.verdict, audit.relative_error) == (set(), "passed", 0)
    assert (audit.clipped_workers, audit.missing_workers) == ((2, 3, 4), ())
    assert get_final_state(simulator).ledger.extension_rounds == 0
    members = create_status(list_nodes(simulator)[0]).members
    assert [member.index for member in members if member.is_limited] == [2, 3, 4]


def halve_numerators(original, pushes, numerators, *arguments):
    return original(pushes, {i: n // 2 for i, n in numerators.items()}, *arguments)


def omit_numerators(original, pushes, _, *arguments):
    return original(pushes, {}, *arguments)


@pytest.mark.parametrize("is_root", [False, True])
@pytest.mark.parametrize("name", ["add_vectors", "_list_clips"])
@pytest.mark.parametrize("bug", [halve_numerators, omit_numerators])
def test_a_factor_that_is_not_the_reported_one(monkeypatch, is_root, name, bug):
    def call_with_bug(original, pushes, *arguments):
        has_bug = is_root == (pushes[0].sender != 2)
        return bug(original, pushes, *arguments) if has_bug else original(pushes, *arguments)

    with monkeypatch.context() as patch:
        wrap_function(patch, summing, name, call_with_bug)
        simulator, rules = run_trial()
    audit = simulator.audit()
    assert "conservation" in rules
    assert "online audit" in audit.violations[0] and audit.relative_error > 0


def test_a_clip_that_is_declared_as_rounding(monkeypatch):
    def hide_clips(original, pushes, *arguments):
        result = original(pushes, *arguments)
        push = replace(result.push, clips=())
        checksum = summing.sum_signed_checksums(push) - sketch_vector(push.vector, 5).checksum
        return result._replace(push=replace(push, rounding_checksum=checksum & MASK_64))

    wrap_function(monkeypatch, aggregator, "compute_sum", hide_clips)
    simulator, rules = run_trial()
    assert "conservation" in rules and simulator.audit().verdict == "failed"


def test_a_factor_that_the_header_omits(monkeypatch):
    monkeypatch.setattr(summing, "compute_clip_factors", lambda _: {})
    assert run_trial()[1] == {"clip_factors"}


def test_a_root_that_clips_cannot_declare_a_worker_as_rounding(monkeypatch):
    def hide_own_vector(original, pushes, *arguments):
        own = declare_vector_as_rounding(pushes[0]) if pushes[0].sender < 2 else pushes
        return original([own[0], *pushes[1:]], *arguments)

    with monkeypatch.context() as patch:
        wrap_function(patch, summing, "add_vectors", hide_own_vector)
        simulator, rules = run_trial()
    assert "conservation" in rules and simulator.audit().verdict == "failed"
