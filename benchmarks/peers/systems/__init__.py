"""The systems under test. Each module has these functions:

train_model(worker): Trains, calls `worker.record_finish`, and returns the final module.
run_service(worker): Runs in a process beside worker 0 until it is killed.
prepare_trial(trial, directories): Optional. Writes files that all machines need.
"""

from importlib import import_module
from types import ModuleType

SYSTEM_MODULES = {
    "gloo": "gloo",
    "diloco": "gloo",
    "ddp": "ddp",
    "torchft": "fault_tolerant",
    "gradmesh": "mesh_factory",
    "gradmesh-loop": "mesh_loop",
}
FAULT_TOLERANT_SYSTEMS = ("torchft", "gradmesh", "gradmesh-loop")


def load_system(name: str) -> ModuleType:
    return import_module(f"{__name__}.{SYSTEM_MODULES[name]}")
