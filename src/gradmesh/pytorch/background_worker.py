"""A worker on a background thread, whose minibatches run on the caller's thread."""

import asyncio
import logging
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue
from typing import Generic, TypeVar

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.errors import GradmeshError, InputError
from gradmesh.paths import (
    path_exists,
    read_file,
)
from gradmesh.provisioning.kit import Kit
from gradmesh.storage.files import write_atomically

_LAYOUT_FILE_NAME = "model-layout.txt"

_Task = TypeVar("_Task")
_Result = TypeVar("_Result")


class WorkerStoppedError(GradmeshError, SystemExit):
    """The worker was stopped or removed. Unless it is caught, the program exits with 0."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.code = 0


class BackgroundWorker(Generic[_Task, _Result]):
    """Passes each task from `run_task`, on a thread of the worker, to `wait_for_task`.

    Args:
        release_threads: Called by `close`, to wake the worker's threads that wait for the caller.
    """

    def __init__(self, release_threads: Callable[[], None] = lambda: None) -> None:
        self._release_threads = release_threads
        self._events: SimpleQueue[_Task | FloatVector | Exception] = SimpleQueue()
        self._results: SimpleQueue[_Result | None] = SimpleQueue()
        self._is_closed = self._has_pending_task = False
        self._request_stop: Callable[[], object] = lambda: None

    def start_thread(self, run_worker: Callable[[], FloatVector | None]) -> None:
        """`run_worker` returns the final model, or None if the job has not ended."""
        self._thread = threading.Thread(target=self._run_thread, args=(run_worker,), daemon=True)
        self._thread.start()
        # At exit the interpreter joins executor threads before it calls `atexit` functions, and
        # one of them may be waiting for a result. This hook, which executors use, runs earlier.
        threading._register_atexit(self.close)  # type: ignore[attr-defined]

    def wait_for_task(self) -> _Task | FloatVector:
        """Return the next task, or the final model once the worker has exited."""
        event = self._events.get()
        if isinstance(event, WorkerStoppedError):
            # The interpreter prints nothing for it.
            logging.getLogger(__name__).warning("%s", event)
        if isinstance(event, Exception):
            raise event
        self._has_pending_task = not isinstance(event, np.ndarray)
        return event

    def submit_result(self, result: _Result) -> None:
        self._has_pending_task = False
        self._results.put(result)

    def close(self) -> None:
        """Abandon the round in progress. A restart resumes from the last durable round."""
        if self._has_pending_task and not self._is_closed:
            logging.getLogger(__name__).warning(
                "the training loop ended before the job, so the module does not hold the final "
                "model; run the program again to resume, and loop until is_finished is true"
            )
        self._is_closed = True
        self._results.put(None)
        self._release_threads()
        # The loop is closed if the worker has already exited.
        with suppress(RuntimeError):
            self._request_stop()
        self._thread.join()

    def run_task(self, task: _Task) -> _Result:
        self._events.put(task)
        if (result := self._results.get()) is None:
            raise GradmeshError("the training loop ended before the job; run it again to resume")
        return result

    def set_stop_handler(self, request_stop: Callable[[], object]) -> None:
        """Make `close` call `request_stop` on the running event loop."""
        loop = asyncio.get_running_loop()
        self._request_stop = lambda: loop.call_soon_threadsafe(request_stop)
        if self._is_closed:
            self._request_stop()

    def _run_thread(self, run_worker: Callable[[], FloatVector | None]) -> None:
        try:
            if (model := run_worker()) is None:
                raise WorkerStoppedError(
                    "the worker was stopped or removed before the job ended; "
                    "unless it was removed, run the program again to resume"
                )
            self._events.put(model)
        except Exception as error:
            self._events.put(error)


def record_layout(state_directory: Path, kit: Kit) -> None:
    """Raise InputError if an earlier start recorded another model layout."""
    path, layout = state_directory / _LAYOUT_FILE_NAME, kit.manifest.model_layout
    if not path_exists(path):
        write_atomically(path, layout.encode())
    # Release 0.4.0 and earlier ones recorded only the first part.
    elif not layout.startswith(recorded := read_file(path).decode()):
        raise InputError(
            f"{path}: the state has the model layout {recorded}, but the module has {layout}; "
            "create the same module, after the same torch.manual_seed, and load no later checkpoint"
        )
