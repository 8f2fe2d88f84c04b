"""Provisioned jobs whose final model shows each worker's weight.

Only shard `i` has feature `i`. At the optimum, the worker's weight times its gradient for that
feature cancels the regularizer's. A minibatch is a whole shard, so gradients have no noise.
"""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from safetensors.numpy import load_file

import gradmesh
from gradmesh.provisioning.kit import read_manifest

ROW_COUNT = 256
SHARED_FEATURE_COUNT = 40
L2_TIMES_WORKER_COUNT = 0.2
# Each site has its worker count and the sites that it dials.
LAYOUTS = {
    "single_site": {"a": (5, "a")},
    "three_sites": {"a": (5, "abc"), "b": (5, "abc"), "c": (5, "abc")},
    "neutral_zone": {"z": (3, "z"), "a": (7, "az"), "b": (7, "bz"), "c": (3, "z")},
    "chain": {"a": (3, "a"), "b": (3, "ab"), "c": (3, "bc")},
    "flat_21": dict.fromkeys("abc", (7, "abc")),
    "trees_30": dict.fromkeys("abc", (10, "abc")),
    "seven_roots_42": dict.fromkeys("abcdef", (7, "abcdef")),
    "chain_22": {"a": (8, "a"), "b": (7, "ab"), "c": (7, "bc")},
}


def create_job(directory, layout, addresses, rounds, network_keys, key_column_count=0):
    """Write the shards and the kits. `addresses` is an iterator. Each key column adds a table."""
    key_columns = [f"key{column}" for column in range(key_column_count)]
    worker_count = sum(count for count, _ in layout.values())
    (directory / "shards").mkdir(parents=True)
    for index in range(worker_count):
        pq.write_table(
            create_shard(index, worker_count, key_columns), get_shard_path(directory, index)
        )
    text = (
        f'[data]\nshards = "shards/*"\nstandardize = false\n'
        f"categorical = {json.dumps(key_columns)}\n"
        f"[model]\nl2 = {L2_TIMES_WORKER_COUNT / worker_count}\n"
        f"[training]\nrounds = {rounds}\nbatch_size = {ROW_COUNT}\n"
        f"[network]\n{network_keys}\n"
    )
    for name, (count, dials) in layout.items():
        is_dialed = any(name in other_dials for _, other_dials in layout.values())
        text += (
            f'[[sites]]\nname = "{name}"\nworkers = {count}\ndials = {json.dumps(list(dials))}\n'
            f"addresses = {json.dumps([next(addresses) for _ in range(count * is_dialed)])}\n"
        )
    (directory / "job.toml").write_text(text)
    gradmesh.provision_job(directory / "job.toml", directory / "kits")


def get_shard_path(directory, index):
    return directory / "shards" / f"{index}.parquet"


def create_shard(index, worker_count, key_columns):
    generator = np.random.default_rng(index)
    features = np.zeros((worker_count + SHARED_FEATURE_COUNT, ROW_COUNT))
    features[index] = generator.uniform(-1.5, 1.5, ROW_COUNT)
    features[worker_count:] = generator.normal(size=(SHARED_FEATURE_COUNT, ROW_COUNT))
    labels = 2 * features[index] + features[-1] > generator.logistic(size=ROW_COUNT)
    columns = {f"x{column:03}": values for column, values in enumerate(features)}
    columns |= {name: generator.integers(2**30, size=ROW_COUNT) for name in key_columns}
    return pa.table(columns | {"label": labels.astype(int)})


def compute_model_weights(directory, model_path):
    """Return each worker's weight in the model. All are 1 at the optimum of the objective."""
    manifest, tensors = read_manifest(directory / "kits"), load_file(model_path)
    names = [feature.name for feature in manifest.encoding.numeric_features]
    coefficients, weights = tensors["numeric.weight"].ravel().astype(float), []
    scores_path = directory / "scores.parquet"
    for index in range(len(manifest.members)):
        shard_path, name = get_shard_path(directory, index), f"x{index:03}"
        gradmesh.predict_file(model_path, shard_path, scores_path, copied_columns=["label", name])
        labels, features, scores = map(np.array, pq.read_table(scores_path).columns)
        gradient, column = np.mean((scores - labels) * features), names.index(name)
        weights.append(-L2_TIMES_WORKER_COUNT * coefficients[column] / gradient)
    return np.array(weights)
