"""Held-out loss and consensus of a simulated MLP job, for each encoding of pulled models.

The rejected encodings send their decoded values, so only their error is real and not their size.
"""

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from unittest import mock

import numpy as np
from instrumented_run import create_job

from gradmesh.arrays import view_bytes
from gradmesh.kernels.deltas import encode_delta
from gradmesh.simulation.job_simulation import simulate_job


def round_to_bfloat16(model, previous):
    bits = model.view(np.uint32)
    return ((bits + 0x7FFF + (bits >> 16 & 1)) & 0xFFFF0000).view(np.float32)


def round_to_int8_blocks(model, previous):
    return encode_delta(model, np.zeros_like(model))[1]


def round_to_link_delta(model, previous):
    return model if previous is None else encode_delta(model, previous)[1]


SHARE_BITS = {"exact-64": 64, "exact": 8, "exact-4": 4, "residues": 8, "residues-4": 4}
ALTERNATIVES = {
    "bfloat16": round_to_bfloat16,
    "int8": round_to_int8_blocks,
    "link-delta": round_to_link_delta,
}


class RoundingCodec(PullCodec):
    def __init__(self, round_model, context):
        super().__init__(context)
        self._round_model, self._sent_models = round_model, {}

    def encode_model(self, request, reply, published):
        super().encode_model(request, reply, published)
        if reply.has_residues:
            link = request.header.incarnation
            model = self._round_model(published.model, self._sent_models.get(link))
            self._sent_models[link] = model
            reply.model, reply.has_residues = view_bytes(model), False


def run_trial(rounds, trial):
    seed, name = trial
    tables = f'[model]\nkind = "mlp"\n[training]\nrounds = {rounds}\nseed = {seed}\n'
    tables += f"[tracking]\nshare_bits = {SHARE_BITS.get(name, 8)}\n"
    tables += "" if name.startswith("exact") else "large_model_parameters = 1"
    codec = partial(RoundingCodec, ALTERNATIVES[name]) if name in ALTERNATIVES else PullCodec
    with (
        tempfile.TemporaryDirectory() as directory,
        mock.patch("gradmesh.gossip.exchange.PullCodec", codec),
    ):
        report = simulate_job(create_job(directory, 8, tables, 200_000, seed), seed=seed)
    return (
        f"{seed} {name:11} loss {report.metrics.log_loss:.5f}, distance {report.model_distance:.1e}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=600)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    trials = product(range(arguments.seeds), (*SHARE_BITS, *ALTERNATIVES))
    with ProcessPoolExecutor(arguments.processes) as executor:
        for line in executor.map(partial(run_trial, arguments.rounds), trials):
            print(line, flush=True)


if __name__ == "__main__":
    main()
