"""A worker on a background thread, whose learner runs on the thread of the program's loop."""

import asyncio
import logging
import os
import signal
import sys
import threading
from collections.abc import Callable, Generator
from contextlib import nullcontext, suppress
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from typing import Any, NoReturn, cast

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.errors import GradmeshError
from gradmesh.protocol import Gradient, GradientTask, Learner, LearnerState, Step
from gradmesh.provisioning.kit import Kit
from gradmesh.pytorch.fingerprint import record_layout
from gradmesh.pytorch.loop_driver import LoopDriver
from gradmesh.pytorch.loop_learner import LoopCall, LoopLearner
from gradmesh.training.moving_average import AveragingLearner
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.driver import WorkerDriver
from gradmesh.worker.lifecycle import get_worker_index
from gradmesh.worker.process import run_learner
from gradmesh.worker.publication import TrainedModel
from gradmesh.worker.stop_signals import list_stop_signals

_Call = Callable[[LoopLearner], Any]
_STOP_MESSAGE = (
    "the worker was stopped or removed before the job ended; "
    "unless it was removed, run the program again to resume"
)


class WorkerStoppedError(GradmeshError, SystemExit):
    """The worker was stopped or removed. Unless it is caught, the program exits with 0."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.code = 0


class _LearnerProxy:
    """The core's `Learner`. `run_call` returns the result of a call on the loop's thread."""

    def __init__(self, run_call: Callable[[_Call], Any]) -> None:
        self._run_call = run_call
        self.has_computed_gradient = False

    def compute_gradient(self, task: GradientTask) -> Gradient:
        self.has_computed_gradient = True
        return cast(Gradient, self._run_call(lambda learner: learner.compute_gradient(task)))

    def apply_step(self, step: Step) -> None:
        self._run_call(lambda learner: learner.apply_step(step))

    def get_parameters(self) -> FloatVector:
        return cast(FloatVector, self._run_call(lambda learner: learner.get_parameters()))

    def read_exported_model(self) -> FloatVector:
        return cast(FloatVector, self._run_call(lambda learner: learner.read_exported_model()))

    def save_state(self) -> LearnerState:
        return cast(LearnerState, self._run_call(lambda learner: learner.save_state()))

    def load_state(self, state: LearnerState) -> None:
        self._run_call(lambda learner: learner.load_state(state))


class BackgroundWorker:
    """After the job, it answers clients and late workers while the program continues.

    Attributes:
        finish_loop: Set while the final checkpoint waits for the loop. `close` calls it first.
    """

    def __init__(self, kit: Kit, state_directory: Path, parameter_count: int) -> None:
        self.finish_loop: Callable[[], None] | None = None
        member = kit.create_membership().members.get(get_worker_index(kit))
        self._resources = {state_directory.resolve(), member and member.address} - {None, ""}
        for other in list(_open_workers):
            if other._is_finished and other._resources & self._resources:
                other.close()
        self._events: SimpleQueue[_Call | TrainedModel | Exception | None] = SimpleQueue()
        self._results: SimpleQueue[object] = SimpleQueue()
        self._is_closed = self._has_pending_call = False
        self._is_finished: bool = False
        self._request_stop: Callable[[], object] = lambda: None
        self._read_unapplied_state: Callable[[], LearnerState | None] = lambda: None
        self._final_state: LearnerState | None = None
        self._proxy = _LearnerProxy(self._run_call)
        arguments = kit, state_directory, parameter_count
        self._thread = threading.Thread(target=self._run_worker, args=arguments, daemon=True)
        _open_workers.add(self)
        self._thread.start()
        _replace_sigterm_handler(signal.SIG_DFL, _raise_stop_error)

    def run_calls(self, learner: LoopLearner) -> LoopCall[TrainedModel]:
        """Execute the core's calls until the job has ended, and return its result."""
        try:
            while callable(event := self._events.get()):
                self._has_pending_call = True
                self._results.put((yield from _execute_call(event, learner)))
                self._has_pending_call = False
        except (KeyboardInterrupt, SystemExit):
            self.close()
            raise
        if not isinstance(event, TrainedModel):
            self.close()
            raise event or _create_stop_error()
        _restore_sigterm_handler()
        if state := self._final_state:
            self._final_state = None
            yield from learner.load_state(state)
        yield from learner.finish_iteration()
        return event

    def close(self) -> None:
        """Abandon the round in progress, or wait for the exit that follows the job's end."""
        if self.finish_loop:
            self.finish_loop()
        if self._has_pending_call and not self._is_closed:
            logging.getLogger(__name__).warning(
                "the training loop ended before the job, so the module does not hold the final "
                "model; run the program again to resume, and loop until is_finished is true"
            )
        self._is_closed = True
        # The loop is closed if the worker has already exited.
        with suppress(RuntimeError):
            if not self._is_finished:
                self._request_stop()
        self._thread.join()
        _restore_sigterm_handler()

    def _run_call(self, call: _Call) -> object:
        self._events.put(call)
        if isinstance(result := self._results.get(), Exception):
            raise result
        return result

    def _run_worker(self, kit: Kit, state_directory: Path, parameter_count: int) -> None:
        def open_learner(*_: object) -> nullcontext[Learner]:
            record_layout(state_directory, kit.manifest.model_layout)
            learner, config = self._proxy, kit.manifest.job.training
            if not config.is_continuous:
                return nullcontext(learner)
            return nullcontext(AveragingLearner(learner, config, learner.read_exported_model))

        try:
            result = run_learner(
                kit,
                state_directory,
                lambda: np.zeros(parameter_count, np.float32),
                open_learner,
                save_result=self._publish_result,
                create_driver=self._create_driver,
            )
            if not self._is_finished:
                self._is_finished = result is not None
                self._events.put(result)
        except Exception as error:
            self._events.put(error)
        finally:
            self._request_stop = self._read_unapplied_state = lambda: None
            _open_workers.discard(self)

    def _publish_result(self, result: TrainedModel) -> None:
        """The job can end while the loop pauses.

        A loop that has not trained gets the result only when the worker exits, because another
        worker may still bring an amendment that extends the job.
        """
        self._final_state = self._read_unapplied_state()
        if self._proxy.has_computed_gradient:
            self._is_finished = True
            self._events.put(result)

    def _create_driver(self, components: WorkerComponents) -> WorkerDriver:
        self._read_unapplied_state = components.node.read_unapplied_state
        release_learner = partial(self._results.put, GradmeshError("the worker has exited"))
        driver = LoopDriver(components, release_learner, lambda: self._is_finished)
        loop = asyncio.get_running_loop()
        self._request_stop = lambda: loop.call_soon_threadsafe(driver.request_stop)
        if self._is_closed:
            self._request_stop()
        return driver


def _execute_call(call: _Call, learner: LoopLearner) -> LoopCall[object]:
    """An error is the result, so that the core can announce it before the loop gets it."""
    try:
        result = call(learner)
        return (yield from result) if isinstance(result, Generator) else result
    except WorkerStoppedError:
        raise
    except Exception as error:
        return error


def _create_stop_error() -> WorkerStoppedError:
    # The interpreter prints nothing for this error.
    logging.getLogger(__name__).warning(_STOP_MESSAGE)
    return WorkerStoppedError(_STOP_MESSAGE)


def _abandon_final_bodies() -> None:
    for worker in list(_open_workers):
        worker.finish_loop = None


def _raise_stop_error(*_: object) -> NoReturn:
    _abandon_final_bodies()
    raise _create_stop_error()


def _restore_sigterm_handler() -> None:
    if all(worker._is_finished for worker in list(_open_workers)):
        _replace_sigterm_handler(_raise_stop_error, signal.SIG_DFL)


def _replace_sigterm_handler(expected: object, handler: Any) -> None:
    """Leave a handler that the program has set."""
    if list_stop_signals() and signal.getsignal(signal.SIGTERM) is expected:
        signal.signal(signal.SIGTERM, handler)


def _close_open_workers() -> None:
    # The interpreter sets it for an uncaught exception.
    if hasattr(sys, "last_value"):
        _abandon_final_bodies()
    for worker in list(_open_workers):
        worker.close()


_open_workers: set[BackgroundWorker] = set()
# At exit the interpreter joins executor threads before it calls `atexit` functions, and one of them
# may be waiting for a result. This hook, which executors use, runs earlier.
threading._register_atexit(_close_open_workers)  # type: ignore[attr-defined]
os.register_at_fork(after_in_child=_open_workers.clear)
