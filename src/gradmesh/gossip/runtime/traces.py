"""The trace file in a state directory, from which the effective node count is measured."""

from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from gradmesh.client.cluster import Cluster
from gradmesh.errors import GradmeshError, InputError
from gradmesh.gossip.audit.applied_weights import AppliedWeights, measure_applied_weights
from gradmesh.gossip.core import WorkerCore
from gradmesh.gossip.trace import EVENT_FORMAT
from gradmesh.protocol import TrackingConfig
from gradmesh.storage.files import write_atomically

# The number is the format version.
TRACE_FILE_NAME = "trace-1.bin"
_INTERVAL_ROUNDS = 200


class TraceWriter:
    """Writes at the same rounds in every worker, so that the files cover the same rounds."""

    def __init__(self, state_directory: Path, core: WorkerCore) -> None:
        self._path = state_directory / TRACE_FILE_NAME
        self._core = core
        self._interval: tuple[int, bool] | None = None

    def write_if_due(self) -> None:
        if published := self._core.published:
            interval = (
                published.progress.round // _INTERVAL_ROUNDS,
                published.progress.is_finished,
            )
            if self._interval not in (None, interval):
                # Training does not depend on the file, and the next commit reports a failing disk.
                with suppress(OSError):
                    write_atomically(self._path, self._core.get_trace())
            self._interval = interval


def measure_traced_run(cluster: Cluster) -> AppliedWeights:
    """Measure the latest rounds of a run, live or stopped."""
    if cluster.run is None:
        raise InputError(
            f"{cluster.kit_directory} is a kit, and the effective node count needs each worker's "
            f"{TRACE_FILE_NAME}; collect the files, and pass them to "
            "gradmesh.gossip.runtime.traces.measure_trace_files"
        )
    paths = {
        index: cluster.run.get_state_directory(index) / TRACE_FILE_NAME
        for index in cluster.membership.members
    }
    existing_paths = {index: path for index, path in paths.items() if path.exists()}
    return measure_trace_files(existing_paths, cluster.kit.manifest.job.tracking)


def measure_trace_files(paths: Mapping[int, Path], config: TrackingConfig) -> AppliedWeights:
    """`paths` has the trace file of each worker index."""
    traces = {index: path.read_bytes() for index, path in paths.items()}
    for index, trace in traces.items():
        if len(trace) % EVENT_FORMAT.size:
            raise InputError(f"{paths[index]} is not a complete trace; copy it again, or delete it")
    if (weights := measure_applied_weights(traces, config)) is None:
        raise GradmeshError(
            "the workers' traces have too few rounds in common; each is written every "
            f"{_INTERVAL_ROUNDS} rounds and at the end, and begins anew when its worker restarts"
        )
    return weights
