"""Decentralized training by push-pull gradient tracking. docs/python-api.md is the reference.

The functions load on first use, so that importing the package, as every command does, is instant.
"""
# ruff: noqa: F403, F405

from importlib import import_module
from typing import TYPE_CHECKING

from gradmesh.errors import DivergenceError, GradmeshError, InputError

__all__ = [
    "DivergenceError",
    "GradmeshError",
    "InputError",
    "add_member",
    "allow_member",
    "audit_job",
    "change_settings",
    "check_job",
    "check_kit",
    "convert_model",
    "deliver_amendments",
    "encode_file",
    "evaluate_files",
    "export_model",
    "finish_job",
    "generate_dataset",
    "get_job_status",
    "get_settings",
    "list_checkpoints",
    "measure_run_weights",
    "merge_histogram_files",
    "predict_file",
    "provision_job",
    "remove_member",
    "remove_members",
    "renew_certificates",
    "restore_checkpoint",
    "run_worker",
    "simulate_job",
    "stop_job",
    "train_job",
    "update_member",
    "waive_workers",
    "write_report",
    "write_statistics",
]

if TYPE_CHECKING:
    from gradmesh.api import *
else:

    def __getattr__(name: str) -> object:
        if name not in __all__:
            raise AttributeError(f"module 'gradmesh' has no attribute {name!r}")
        return getattr(import_module("gradmesh.api"), name)

    def __dir__() -> list[str]:
        return __all__
