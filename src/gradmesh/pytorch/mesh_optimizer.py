"""An optimizer wrapper for programs that have their own training loop and data loader."""

import dataclasses
import threading
import warnings
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np
import xxhash
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import DataLoader

from gradmesh.errors import GradmeshError, InputError
from gradmesh.provisioning.kit import load_kit
from gradmesh.provisioning.profiles import describe_tensors
from gradmesh.pytorch.batches import count_epoch_positions, start_epoch
from gradmesh.pytorch.loop_calls import record_zero_grad
from gradmesh.pytorch.round_loop import RoundLoop
from gradmesh.training.pytorch.flat_module import FlatModule, collect_parameters
from gradmesh.worker.events import describe_result
from gradmesh.worker.lifecycle import get_worker_index

_SIGN_SAMPLE_SIZE = 256
_PROJECTION_CHUNK_SIZE = 1 << 20


class MeshOptimizer:
    """Makes this process one worker of a job whose model.kind is "external".

    The constructor recovers the state, joins the job and loads the current model into `module`.
    Every `training.local_steps` calls of `step` make one round. Once `is_finished` is true,
    `module` holds the job's final model.

    Args:
        module: Must have the same initial values on every worker and at every start.
        optimizer: One optimizer, or several with different parameters.
        kit: This worker's directory from `gradmesh provision`.
        state_directory: The durable log. Name the same directory again to resume.
        scheduler: Takes one step every `training.scheduler_rounds`. Do not call its `step`.
        max_gradient_norm: Clips the mean gradient of all workers, as `clip_grad_norm_` does after
            the backward pass of `DistributedDataParallel`.

    Attributes:
        round: The steps of the schedule. It can skip, and it goes back when rounds are repeated.
        step_index: The data position: the number of batches that this worker has consumed, also
            before a restart. It goes back if the job did not apply their gradient, or has rolled
            it back. Without `iterate_batches`, each `step` counts as one batch.
        applied_weights: Each worker's weight in the final model, where 1 is its full weight.
        missing_workers: Those whose data the final model lacks.
        clipped_workers: The fraction of its weight that each clipped worker has retained. Like
            the two before, it is empty until `is_finished`.
    """

    def __init__(
        self,
        module: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        kit: Path | str,
        state_directory: Path | str,
        scheduler: LRScheduler | Sequence[LRScheduler] = (),
        max_gradient_norm: float | None = None,
    ) -> None:
        worker_kit, state_path = load_kit(Path(kit)), Path(state_directory)
        job = worker_kit.manifest.job
        if job.model.kind != "external":
            raise InputError(
                f'{kit}: the job does not have model.kind = "external"; provision one that has, '
                "or run this kit with `gradmesh worker`"
            )
        self.worker_index = get_worker_index(worker_kit)
        self.round = self.step_index = 0
        # The position after the current batch, while `iterate_batches` is suspended.
        self._batch_end_index: int | None = None
        self._iterator_count = 0
        self._iterator_thread: threading.Thread | None = None
        self.is_finished = self._is_running = False
        self.applied_weights: dict[int, float] = {}
        self.missing_workers: tuple[int, ...] = ()
        self.clipped_workers: dict[int, float] = {}
        self._training = job.training
        self._optimizers = optimizer if isinstance(optimizer, Sequence) else [optimizer]
        schedulers = scheduler if isinstance(scheduler, Sequence) else [scheduler]
        self._losses: list[Tensor | float] = []
        flat_module = FlatModule(module)
        layout = _compute_model_fingerprint(flat_module)
        tensors = describe_tensors(worker_kit.manifest, flat_module.layout)
        manifest = msgspec.structs.replace(
            worker_kit.manifest, model_layout=layout, tensors=tensors
        )
        worker_kit = dataclasses.replace(worker_kit, manifest=manifest)
        self._loop = RoundLoop(
            flat_module, self._optimizers, schedulers, max_gradient_norm, worker_kit, state_path
        )
        self._start_round()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def param_groups(self) -> list[dict[str, Any]]:
        return [group for optimizer in self._optimizers for group in optimizer.param_groups]

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        """Add parameters of the module to the first optimizer."""
        self._optimizers[0].add_param_group(param_group)

    def state_dict(self) -> dict[str, Any]:
        """Return an empty checkpoint, because a job resumes from its state directories."""
        return {}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        if state_dict:
            raise InputError(
                "a running job cannot load optimizer state; load it into the optimizer before you "
                "create the MeshOptimizer"
            )

    def zero_grad(self, set_to_none: bool = True) -> None:
        # A subclass may override the observed method.
        record_zero_grad(collect_parameters(self._optimizers), set_to_none)
        for optimizer in self._optimizers:
            optimizer.zero_grad(set_to_none)

    def step(self, loss: Tensor | float | None = None) -> None:
        """Consume the gradients. `loss` is only reported, by `gradmesh status`.

        The last step of a round waits for the next model.

        Raises:
            GradmeshError: The worker failed, or was stopped or removed. In the last two cases, it
                is also a `SystemExit` with the code 0.
        """
        if loss is not None:
            self._losses.append(loss.detach() if isinstance(loss, Tensor) else loss)
        self._add_step(is_loader_empty=False)

    def iterate_batches(self, loader: DataLoader[Any]) -> Iterator[Any]:
        """Repeat `loader` until the job is over, always from the position of `step_index`.

        The loop may skip batches, or accumulate several for one `step`. The shuffling of each
        epoch is seeded, so a restarted worker receives the batches of an uninterrupted one.
        """
        self._loop.record_setup()
        self._iterator_count = iterator_number = self._iterator_count + 1
        while not self.is_finished:
            if (position_count := count_epoch_positions(loader)) == 0:
                self._add_step(is_loader_empty=True)
                continue
            epoch, batch_index = divmod(self.step_index, position_count)
            seed = hash((self._training.seed, self.worker_index, epoch))
            batches = start_epoch(loader, seed, epoch, batch_index)
            for end_index, batch in enumerate(batches, self.step_index + 1):
                self._batch_end_index = end_index
                self._iterator_thread = threading.current_thread()
                try:
                    yield batch
                    if self._iterator_count != iterator_number:
                        raise InputError(
                            "two iterators of iterate_batches are in use, but a worker has one "
                            "data position; combine the data sets in one loader, or iterate the "
                            "other loader directly"
                        )
                    self.step_index = self._batch_end_index
                finally:
                    if self._iterator_count == iterator_number:
                        self._batch_end_index = None
                if self.is_finished or self.step_index != end_index:
                    break
            else:
                # An epoch may have fewer batches than positions.
                self.step_index = max(self.step_index, (epoch + 1) * position_count)

    def close(self) -> None:
        """Stop the worker. This also happens when the job ends and when the process exits."""
        self._is_running = False
        self._loop.close()

    def _add_step(self, is_loader_empty: bool) -> None:
        if not self._is_running:
            raise GradmeshError("the worker has exited; end the loop once is_finished is true")
        if self._iterator_thread not in (None, threading.current_thread()):
            raise InputError(
                "iterate_batches and step run on different threads, so batches would repeat; "
                "prefetch with the loader's num_workers, or inside its __iter__"
            )
        self._iterator_thread = None
        end_index = self._batch_end_index
        self.step_index = self.step_index + 1 if end_index is None else end_index
        if self._loop.add_step(is_loader_empty):
            mean_loss = float(sum(self._losses)) / max(len(self._losses), 1)
            self._loop.finish_round(mean_loss, self.step_index)
            self._start_round()

    def _start_round(self) -> None:
        self._is_running, self._losses = False, []
        interval = self._training.scheduler_rounds
        if (start := self._loop.start_round()) is None:
            self.round, self.is_finished = self._training.rounds // interval, True
            self._report_result()
            return
        position, self.step_index = start
        self.round, self._is_running = position // interval, True
        if self._batch_end_index is not None:
            self._batch_end_index = self.step_index

    def _report_result(self) -> None:
        result = self._loop.result
        assert result is not None
        self.applied_weights, self.missing_workers = result.applied_weights, result.missing_workers
        self.clipped_workers = dict(result.clipped_workers)
        if (log := describe_result(result)).is_warning:
            warnings.warn(log.message, RuntimeWarning, stacklevel=1)


def _compute_model_fingerprint(flat_module: FlatModule) -> str:
    """Cover the initial values in ways that rounding on other hardware preserves."""
    signs, projections = xxhash.xxh3_64(), xxhash.xxh3_64()
    # Unlike those of `default_rng`, its numbers are the same in every NumPy release.
    generator = np.random.RandomState(0)
    for tensor in flat_module.get_tensors():
        values, projection = tensor.numpy(force=True).ravel(), 0.0
        signs.update(np.packbits(values[:_SIGN_SAMPLE_SIZE] > 0).data)
        for start in range(0, len(values), _PROJECTION_CHUNK_SIZE):
            chunk = np.nan_to_num(values[start : start + _PROJECTION_CHUNK_SIZE], True, 0, 1, -1)
            projection += chunk @ generator.uniform(-1, 1, len(chunk))
        projections.update(f"{projection:.2e}".encode())
    return (
        f"{flat_module.layout.compute_fingerprint()} with initial values "
        f"{signs.hexdigest()}{projections.hexdigest()}"
    )
