"""The functions of `import gradmesh`: those behind the commands, with paths also as strings."""

import inspect
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import wraps
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from gradmesh.client import (
    audit,
    authority,
    checkpoints,
    export,
    kit_check,
    members,
    speedup,
    status,
    steering,
    stop,
)
from gradmesh.client.html_report import page
from gradmesh.data import reader, synthetic
from gradmesh.launcher import train
from gradmesh.provisioning import factory_path, preflight, provision, statistics_file
from gradmesh.provisioning.tree_layout import TreeLayout
from gradmesh.simulation import job_simulation as simulation
from gradmesh.training import evaluation, model_file, onnx_file, scoring
from gradmesh.worker import kit_worker

Result = TypeVar("Result")


def _accept_strings(function: Callable[..., Result]) -> Callable[..., Result]:
    signature = inspect.signature(function)

    @wraps(function)
    def call_with_paths(*arguments: Any, **keywords: Any) -> Result:
        bound = signature.bind(*arguments, **keywords)
        for name, value in bound.arguments.items():
            annotation = signature.parameters[name].annotation
            if annotation == Sequence[Path]:
                values = [value] if isinstance(value, str | os.PathLike) else value
                bound.arguments[name] = [Path(item) for item in values]
            elif annotation in (Path, Path | None) and value is not None:
                bound.arguments[name] = Path(value)
        factory_path.prefer_working_directory(bound.arguments.get("trusted_factory"))
        return function(*bound.args, **bound.kwargs)

    return call_with_paths


def _convert_numbers(value: Any) -> Any:
    """A signed document can have only Python's own numbers."""
    if isinstance(value, Mapping):
        return {key: _convert_numbers(item) for key, item in value.items()}
    if isinstance(value, list | tuple | set):
        return list(map(_convert_numbers, value))
    return value.tolist() if isinstance(value, np.generic | np.ndarray) else value


def _deliver_afterward(amend: Callable[..., Result]) -> Callable[..., Result]:
    @wraps(amend)
    def amend_and_deliver(path: Path, *arguments: Any, **keywords: Any) -> Result:
        result = amend(path, *_convert_numbers(arguments), **_convert_numbers(keywords))
        authority.deliver_amendments(path, is_retry=False)
        return result

    return _accept_strings(amend_and_deliver)


@_accept_strings
def check_job(
    job_path: Path, statistics_directory: Path | None = None
) -> tuple[preflight.JobPlan, TreeLayout]:
    """Validate the settings, the topology and every row, and analyze the layout."""
    plan = preflight.check_job_as_written(job_path, statistics_directory)
    return plan, preflight.analyze_provisioned_layout(plan.manifest, plan.shard_paths)


@_accept_strings
def encode_file(
    model_path: Path, data_path: Path, trusted_factory: str | None = None
) -> Iterator[dict[str, NDArray[Any]]]:
    """Yield the rows of `data_path` in order, as batches of inputs for the model's ONNX graph."""
    encoding = model_file.load_model(model_path, trusted_factory).encoding
    for batch, _ in reader.iterate_batches_with_copies(data_path, encoding):
        yield {"numeric": batch.numeric, "categorical": batch.categorical}


add_member = _deliver_afterward(members.add_member)
allow_member = _deliver_afterward(members.allow_member)
audit_job = _accept_strings(audit.audit_job)
change_settings = _deliver_afterward(steering.change_settings)
check_kit = _accept_strings(kit_check.check_kit)
convert_model = _accept_strings(onnx_file.convert_model)
deliver_amendments = _accept_strings(authority.deliver_amendments)
evaluate_files = _accept_strings(evaluation.evaluate_files)
export_model = _accept_strings(export.export_model)
finish_job = _deliver_afterward(steering.finish_job)
generate_dataset = _accept_strings(synthetic.generate_dataset)
get_job_status = _accept_strings(status.get_job_status)
get_settings = _accept_strings(steering.get_settings)
list_checkpoints = _accept_strings(checkpoints.list_checkpoints)
measure_run_weights = _accept_strings(speedup.measure_run_weights)
merge_histogram_files = _accept_strings(evaluation.merge_histogram_files)
predict_file = _accept_strings(scoring.predict_file)
provision_job = _accept_strings(provision.provision_job)
remove_member = _deliver_afterward(members.remove_member)
remove_members = _deliver_afterward(members.remove_members)
renew_certificates = _accept_strings(members.renew_certificates)
restore_checkpoint = _deliver_afterward(members.restore_checkpoint)
run_worker = _accept_strings(kit_worker.run_kit_worker)
simulate_job = _accept_strings(simulation.simulate_job)
stop_job = _accept_strings(stop.stop_job)
train_job = _accept_strings(train.train_job)
update_member = _deliver_afterward(members.update_member)
waive_workers = _deliver_afterward(members.waive_workers)
write_report = _accept_strings(page.write_report)
write_statistics = _accept_strings(statistics_file.write_statistics)
