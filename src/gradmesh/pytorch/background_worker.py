"""A worker on a background thread, whose local steps run on the caller's thread."""

import asyncio
import threading
from collections.abc import Callable
from contextlib import nullcontext, suppress
from pathlib import Path
from queue import SimpleQueue

from gradmesh.arrays import FloatVector
from gradmesh.errors import GradmeshError, InputError
from gradmesh.gossip.steps import LocalSolver, StepResult, StepTask
from gradmesh.runtime.components import WorkerComponents
from gradmesh.runtime.driver import WorkerDriver
from gradmesh.runtime.kit import Kit
from gradmesh.runtime.worker_loop import run_solver
from gradmesh.storage.files import write_atomically

_LAYOUT_FILE_NAME = "model-layout.txt"


class _ThreadedDriver(WorkerDriver):
    # The caller may pause in mid-round, to evaluate for example, and peers must still get answers.
    max_inline_round_seconds = -1.0


class BackgroundWorker:
    """The `LocalSolver` of a worker thread. It passes each task to `wait_for_task`.

    Args:
        restore_state: Called on the worker's thread, before the first task.
    """

    def __init__(
        self,
        kit: Kit,
        state_directory: Path,
        create_initial_model: Callable[[], FloatVector],
        restore_state: Callable[[bytes], None],
    ) -> None:
        self._restore_state = restore_state
        self._events: SimpleQueue[StepTask | FloatVector | Exception] = SimpleQueue()
        self._results: SimpleQueue[StepResult | None] = SimpleQueue()
        self._is_closed = False
        self._request_stop: Callable[[], object] = lambda: None
        self._thread = threading.Thread(
            target=self._run_worker, args=(kit, state_directory, create_initial_model), daemon=True
        )
        self._thread.start()
        # At exit the interpreter joins executor threads before it calls `atexit` functions, and
        # one of them may be waiting for a result. This hook, which executors use, runs earlier.
        threading._register_atexit(self.close)  # type: ignore[attr-defined]

    def wait_for_task(self) -> StepTask | FloatVector:
        """Return the next task, or the final model once the worker has exited."""
        event = self._events.get()
        if isinstance(event, Exception):
            raise event
        return event

    def submit_result(self, result: StepResult) -> None:
        self._results.put(result)

    def close(self) -> None:
        """Abandon the round in progress. A restart resumes from the last durable round."""
        self._is_closed = True
        self._results.put(None)
        # The loop is closed if the worker has already exited.
        with suppress(RuntimeError):
            self._request_stop()
        self._thread.join()

    def run_steps(self, task: StepTask) -> StepResult:
        self._events.put(task)
        if (result := self._results.get()) is None:
            raise GradmeshError("the training loop ended before the job; run it again to resume")
        return result

    def restore_state(self, solver_state: bytes) -> None:
        self._restore_state(solver_state)

    def _run_worker(
        self, kit: Kit, state_directory: Path, create_initial_model: Callable[[], FloatVector]
    ) -> None:
        def open_solver(_: int) -> LocalSolver:
            _record_layout(state_directory / _LAYOUT_FILE_NAME, kit.manifest.model_layout)
            return self

        try:
            published = run_solver(
                kit,
                state_directory,
                create_initial_model,
                lambda step_index, _: nullcontext(open_solver(step_index)),
                save_result=lambda _: None,
                create_driver=self._create_driver,
            )
            if published is None or not published.progress.is_finished:
                raise GradmeshError(
                    f"worker {kit.index} was stopped or removed before the job ended; "
                    "run the program again to resume"
                )
            self._events.put(published.model.copy())
        except Exception as error:
            self._events.put(error)

    def _create_driver(self, components: WorkerComponents) -> WorkerDriver:
        driver, loop = _ThreadedDriver(components), asyncio.get_running_loop()
        self._request_stop = lambda: loop.call_soon_threadsafe(driver.request_stop)
        if self._is_closed:
            self._request_stop()
        return driver


def _record_layout(path: Path, layout: str) -> None:
    if not path.exists():
        write_atomically(path, layout.encode())
    elif (recorded := path.read_text()) != layout:
        raise InputError(
            f"{path}: the state has the model layout {recorded}, but the module has {layout}; "
            "create the same module, after the same torch.manual_seed"
        )
