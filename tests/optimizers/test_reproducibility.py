"""Workers on different processors must compute the same steps and states."""

import hashlib
import itertools
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__, __cpu_features__

from gradmesh.optimizers import Optimizer
from gradmesh.optimizers.vector_layout import convert_layout
from gradmesh.protocol import Step
from gradmesh.training.layout import ParameterLayout, TensorSpec
from tests.optimizers.steps import create_config, encode_state

# Workers with another digest cannot share a job with these. Change it only with a step rule.
EXPECTED_DIGEST = "1fe7e047adea479f038398f5c85f1693"
SHAPES = [(), (5,), (131, 70), (1, 7), (4, 2, 3), (128, 33), (5000, 19), (9001,)]
TENSORS = [TensorSpec(f"tensor{index}", shape) for index, shape in enumerate(SHAPES)]
LAYOUT = ParameterLayout(TENSORS)
SETTINGS = [
    {},
    {"early_stopping": True, "max_rotated_values": 5000},
    {"rounds": 20},
    {"rounds": 3000, "gradient_floor": 3e-3},
    {"rounds": 20, "optimizer": "adamw", "schedule": "cosine", "weight_decay": 0.1},
    {"rounds": 30, "optimizer": "adam", "schedule": "quartic"},
    {"rounds": 20, "optimizer": "momentum", "schedule": "quadratic"},
    {"rounds": 20, "optimizer": "sgd", "schedule": "cosine"},
]
PROGRAM = """
import sys, gradmesh.kernels
gradmesh.kernels.__path__.insert(0, sys.argv[1])
from tests.optimizers.test_reproducibility import compute_digest
assert gradmesh.kernels._native.__file__.startswith(sys.argv[1])
print(compute_digest())
"""


def compute_digest():
    digest, generator, size = hashlib.sha256(), np.random.PCG64(0), LAYOUT.parameter_count
    scales = (generator.random_raw(size) % 4).astype(np.float32) / 3e5
    for settings, sparse_names in itertools.product(SETTINGS, ([], ["tensor6"])):
        model, layout = scales * 1e5, ParameterLayout(TENSORS, sparse_names)
        config, table_names = create_config(**settings), ["tensor6", "tensor7"]
        optimizer = Optimizer(layout, config, model, table_names, l2=1e-4)
        for position in range(20):
            noise = (generator.random_raw(size) % 2001).astype(np.float32) - 1000
            dense, tables = convert_layout(layout).split_values(scales * (noise + model))
            optimizer.apply_step(Step(dense, position, 0, tables=tables))
        digest.update(encode_state(optimizer))
    return digest.hexdigest()[:32]


def test_steps_and_states_have_the_pinned_digest():
    assert compute_digest() == EXPECTED_DIGEST


@pytest.mark.parametrize(("target", "feature"), [("x86-64", "SSE2"), ("x86-64-v3", "AVX512F")])
def test_older_instruction_sets_give_the_same_digest(tmp_path, target, feature):
    if not __cpu_features__.get(feature):
        pytest.skip(f"this processor does not exceed {target}")
    environment = os.environ | {
        "CPPFLAGS": f"-DSINGLE_TARGET -march={target}",
        "NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__),
        "OPENBLAS_CORETYPE": "Nehalem",
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX2,-FMA",
    }
    options = {"cwd": Path(__file__).parents[2], "env": environment, "text": True}
    build = ["setup.py", "-q", "build_ext", "--build-lib", tmp_path, "--build-temp", tmp_path]
    subprocess.check_call([sys.executable, *build], **options)
    command = [sys.executable, "-c", PROGRAM, tmp_path / "gradmesh" / "kernels"]
    assert subprocess.check_output(command, **options).strip() == EXPECTED_DIGEST


def test_last_bits_of_the_initial_model_do_not_change_the_step():
    results = set()
    for value in (0.75 - 1e-7, 0.75 + 1e-7):
        model = np.full(LAYOUT.parameter_count, value, np.float32)
        optimizer = Optimizer(LAYOUT, create_config(), model, ["tensor6"])
        model[:] = 0
        optimizer.apply_step(Step(np.ones_like(model), 0, 0))
        results.add(model.tobytes())
    assert len(results) == 1
