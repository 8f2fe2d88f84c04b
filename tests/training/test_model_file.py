import json
import sys

import numpy as np
import pytest
import safetensors
import safetensors.numpy

from gradmesh.errors import GradmeshError, InputError
from gradmesh.training.config import ModelConfig
from gradmesh.training.factory import create_trainer
from gradmesh.training.model_file import load_model, save_model
from tests.training.problems import create_encoding

MLP_CONFIG = ModelConfig(kind="mlp")


def write_model(path, config=MLP_CONFIG, feature_counts=(3, 2)):
    encoding = create_encoding(*feature_counts)
    parameter_count = create_trainer(config, encoding).layout.parameter_count
    parameters = np.random.default_rng(0).standard_normal(parameter_count, dtype=np.float32)
    save_model(path, parameters, config, encoding, {"round": "7"})
    return parameters


@pytest.fixture
def path(tmp_path):
    return tmp_path / "model.safetensors"


@pytest.mark.parametrize("config", [ModelConfig(), MLP_CONFIG])
@pytest.mark.parametrize("feature_counts", [(3, 2), (0, 2), (3, 0)])
def test_model_survives_a_round_trip(path, config, feature_counts):
    parameters = write_model(path, config, feature_counts)
    model = load_model(path)
    np.testing.assert_array_equal(model.parameters, parameters)
    assert model.model_config == config
    assert model.encoding == create_encoding(*feature_counts)
    assert model.metadata == {"round": "7"}
    assert safetensors.numpy.load_file(path).keys() == {
        tensor.name for tensor in model.trainer.layout.tensors
    }


@pytest.mark.parametrize(
    ("change_content", "message"),
    [
        (lambda content: b"", "cannot read"),
        (lambda content: content[:-4], "cannot read"),
        (lambda content: content[:-4] + bytes(4), "checksum"),
        (lambda content: content.replace(b"x1", b"x7", 1), "checksum"),
        (lambda content: content.replace(b'version":"1"', b'version":"2"'), "'2', expected '1'"),
        (lambda content: content.replace(b"layers.0.bias", b"layers.9.bias"), "layers.0.bias"),
        (lambda content: safetensors.numpy.save({"a": np.ones(1)}), "not a gradmesh model"),
    ],
)
def test_invalid_file_is_refused_by_name(path, change_content, message):
    write_model(path)
    path.write_bytes(change_content(path.read_bytes()))
    with pytest.raises(InputError, match=f"model.safetensors: .*{message}"):
        load_model(path)


def test_tensor_type_that_numpy_lacks_is_refused(path):
    tensor = {"dtype": "F8_E4M3", "shape": [1], "data_offsets": [0, 1]}
    header = json.dumps({"__metadata__": {"gradmesh.format_version": "1"}, "a": tensor}).encode()
    path.write_bytes(len(header).to_bytes(8, "little") + header + bytes(1))
    with pytest.raises(InputError, match="not float32"):
        load_model(path)


def test_missing_file_and_directory_are_refused(path):
    for invalid_path in (path, path.parent):
        with pytest.raises(InputError, match="cannot read"):
            load_model(invalid_path)


def test_non_finite_model_does_not_replace_a_saved_model(path):
    parameters = write_model(path)
    with pytest.raises(GradmeshError, match="non-finite"):
        save_model(path, parameters * np.nan, MLP_CONFIG, create_encoding())
    np.testing.assert_array_equal(load_model(path).parameters, parameters)


def test_factory_is_imported_only_if_the_user_names_it(path):
    module_name = "examples.factorization_machine"
    factory = f"{module_name}:FactorizationMachine"
    parameters = write_model(path, ModelConfig(factory=factory))
    del sys.modules[module_name]
    for trusted_factory in (None, "other:create"):
        with pytest.raises(InputError, match=f"--factory {factory}"):
            load_model(path, trusted_factory)
    assert module_name not in sys.modules
    np.testing.assert_array_equal(load_model(path, factory).parameters, parameters)


def test_equal_models_have_equal_files(tmp_path):
    paths = [tmp_path / f"{index}.safetensors" for index in range(8)]
    for path in paths:
        write_model(path)
    assert len({path.read_bytes() for path in paths}) == 1
