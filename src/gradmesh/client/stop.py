"""Graceful stops: each worker finishes its round and commits it."""

import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

from gradmesh.client.amendments import update_membership
from gradmesh.client.cluster import Cluster, open_cluster
from gradmesh.client.queries import query_all_workers
from gradmesh.client.run_directory import RunDirectory
from gradmesh.client.states import is_state_directory
from gradmesh.errors import GradmeshError, InputError
from gradmesh.paths import path_exists
from gradmesh.provisioning.kit import CERTIFICATE_FILE_NAME, load_kit
from gradmesh.storage.lock import UNKNOWN_PID, find_directory_holder, is_directory_locked
from gradmesh.worker.query_handler import Query

# SIGKILL follows after this time. It loses nothing that was published.
_STOP_TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 0.02


def stop_job(path: Path) -> int:
    """Stop the launcher and workers of a run, the worker of a state directory or of a kit, or with
    the operator's kit every worker.

    Returns:
        The number of workers that were running.
    """
    run = RunDirectory(path)
    if path_exists(run.record_path):
        return _stop_run(run)
    if (path / CERTIFICATE_FILE_NAME).exists():
        cluster = open_cluster(path)
        return _stop_run(cluster.run) if cluster.run else _stop_remote_workers(cluster)
    if not is_state_directory(path):
        raise InputError(
            f"{path} is not a run, a kit or a state directory; name the --output-directory of "
            "`gradmesh train`, or the kit or --state-directory of `gradmesh worker`"
        )
    if find_directory_holder(path) == UNKNOWN_PID:
        raise GradmeshError(
            f"{path}: its worker runs on another machine, in another container or in this process; "
            "stop it there, or name its kit"
        )
    return stop_processes(lambda: list(filter(None, [find_directory_holder(path)])))


def stop_processes(find_pids: Callable[[], list[int]]) -> int:
    """Stop processes until `find_pids` returns none, and return their number."""
    deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
    signaled_pids: set[int] = set()
    while pids := find_pids():
        for pid in pids:
            if pid not in signaled_pids:
                send_signal(pid, signal.SIGTERM)
            send_signal(pid, signal.SIGKILL if time.monotonic() > deadline else signal.SIGCONT)
        signaled_pids.update(pids)
        time.sleep(_POLL_SECONDS)
    return len(signaled_pids)


def send_signal(pid: int, signal_number: int) -> bool:
    """Return whether the process exists."""
    try:
        os.kill(pid, signal_number)
    except ProcessLookupError:
        return False
    return True


def _stop_remote_workers(cluster: Cluster) -> int:
    """Raise GradmeshError unless every addressed worker has confirmed and closed its port."""
    if cluster.kit.index is None:
        cluster = update_membership(cluster)
    kit, addresses = cluster.kit, cluster.get_addresses()
    indexes = set(cluster.membership.members) if kit.index is None else {kit.index}
    addresses = {index: addresses[index] for index in indexes & addresses.keys()}
    result = query_all_workers(kit, addresses, Query(kit.signed_amendments, is_stop_request=True))
    stopping = [answer.status.index for answer in result.answers]
    deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
    open_indexes = stopping
    while stopping and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)
        latest = query_all_workers(kit, {index: addresses[index] for index in stopping}, Query())
        # A worker closes its connections before its port, so an exit takes two failures in a row.
        previous_indexes = open_indexes
        open_indexes = [answer.status.index for answer in latest.answers] + latest.timed_out_indexes
        stopping = sorted({*previous_indexes, *open_indexes})
    problems = [f"Worker {i} is still in its round, or does not answer." for i in sorted(stopping)]
    stopped_count = len(result.answers) - len(problems)
    if outbound_only := sorted(indexes - addresses.keys()):
        problems.append(f"Workers {outbound_only} accept no connection.")
    if problems := problems + result.failures:
        summary = (
            f"stopped {stopped_count} of {len(indexes)} workers; if another still runs, use "
            "`gradmesh stop STATE_DIRECTORY` on its machine"
        )
        raise GradmeshError("\n".join([summary, *problems]))
    return stopped_count


def _stop_run(run: RunDirectory) -> int:
    if not (table := run.process_table).is_writable:
        raise InputError(f"{run.path} is not writable; run `gradmesh stop` as the user of `train`")

    def find_pids() -> list[int]:
        index_count = run.is_set_up and load_kit(run.kits_directory).create_membership().index_count
        return [pid for pid in map(table.find_pid, range(index_count)) if pid]

    worker_count = len(find_pids())
    # The launcher must end first, or it would restart the workers.
    deadline = time.monotonic() + 2 * _STOP_TIMEOUT_SECONDS
    while is_directory_locked(run.path) and time.monotonic() < deadline:
        table.header["is_stop_requested"] = True
        time.sleep(_POLL_SECONDS)
    if is_directory_locked(run.path):
        raise GradmeshError(
            f"the `gradmesh train` of {run.path} has not stopped; it may be suspended, "
            "so end it with Ctrl-C or SIGTERM"
        )
    stop_processes(find_pids)
    return worker_count
