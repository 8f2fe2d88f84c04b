"""An optimizer wrapper for programs that have their own training loop and data loader."""

import dataclasses
from collections.abc import Iterator, Sequence
from itertools import chain, islice
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np
import torch
import xxhash
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import DataLoader

from gradmesh.errors import GradmeshError, InputError
from gradmesh.gossip.steps import StepTask
from gradmesh.pytorch.background_worker import BackgroundWorker
from gradmesh.pytorch.flat_module import FlatModule
from gradmesh.pytorch.local_steps import LocalSteps
from gradmesh.runtime.kit import load_kit
from gradmesh.runtime.worker_loop import get_worker_index

_SIGN_SAMPLE_SIZE = 256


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
        scheduler: Takes one step for each round of the cluster clock. Do not call its `step`.

    Attributes:
        round: The round of the schedule. It goes back when the job is extended.
        step_index: The number of steps of this worker, including those before a restart.
    """

    def __init__(
        self,
        module: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        kit: Path | str,
        state_directory: Path | str,
        scheduler: LRScheduler | Sequence[LRScheduler] = (),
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
        self.is_finished = False
        self._training = job.training
        self._optimizers = optimizer if isinstance(optimizer, Sequence) else [optimizer]
        schedulers = scheduler if isinstance(scheduler, Sequence) else [scheduler]
        self._flat_module = FlatModule(module)
        self._steps = LocalSteps(
            self._flat_module, self._optimizers, schedulers, job.training.min_local_steps
        )
        self._task: StepTask | None = None
        self._losses: list[Tensor | float] = []
        layout = _compute_model_fingerprint(self._flat_module)
        manifest = msgspec.structs.replace(worker_kit.manifest, model_layout=layout)
        self._worker = BackgroundWorker(
            dataclasses.replace(worker_kit, manifest=manifest),
            state_path,
            self._flat_module.create_vector,
            self._steps.restore_state,
        )
        self._start_round()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def param_groups(self) -> list[dict[str, Any]]:
        return [group for optimizer in self._optimizers for group in optimizer.param_groups]

    def zero_grad(self, set_to_none: bool = True) -> None:
        for optimizer in self._optimizers:
            optimizer.zero_grad(set_to_none)

    def step(self, loss: Tensor | float | None = None) -> None:
        """Apply and clear the gradients. `loss` is only reported, by `gradmesh status`.

        The last step of a round waits for the next mixed model.

        Raises:
            GradmeshError: The worker failed, or was stopped or removed.
        """
        if self._task is None:
            raise GradmeshError("the worker has exited; end the loop once is_finished is true")
        if loss is not None:
            self._losses.append(loss.detach() if isinstance(loss, Tensor) else loss)
        self._steps.apply_step()
        self.step_index += 1
        if self._steps.is_round_complete:
            mean_loss = float(sum(self._losses)) / max(len(self._losses), 1)
            self._worker.submit_result(self._steps.finish_round(self._task, mean_loss))
            self._start_round()

    def iterate_batches(self, loader: DataLoader[Any]) -> Iterator[Any]:
        """Repeat `loader` until the job is over, from the position of `step_index`.

        Call `step` once for each batch. The shuffling of each epoch is seeded, so a restarted
        worker receives the batches of an uninterrupted one.
        """
        while not self.is_finished:
            if len(loader) == 0:
                self.step()
                continue
            epoch, skipped_count = divmod(self.step_index, len(loader))
            for batch in islice(self._start_epoch(loader, epoch), skipped_count, None):
                yield batch
                if self.is_finished:
                    return

    def close(self) -> None:
        """Stop the worker. This also happens when the job ends and when the process exits."""
        self._task = None
        self._worker.close()

    def _start_round(self) -> None:
        self._task, self._losses = None, []
        event = self._worker.wait_for_task()
        if isinstance(event, StepTask):
            self._steps.start_round(event)
            self._task, self.round, self.step_index = event, event.schedule_round, event.step_index
        else:
            self._flat_module.bind_vector(event)
            self.round, self.is_finished = self._training.rounds, True

    def _start_epoch(self, loader: DataLoader[Any], epoch: int) -> Iterator[Any]:
        seed = hash((self._training.seed, self.worker_index, epoch))
        if hasattr(loader.sampler, "set_epoch"):
            loader.sampler.set_epoch(epoch)
        with torch.random.fork_rng(devices=[]):
            (loader.generator or torch.default_generator).manual_seed(seed)
            batches = iter(loader)
            # A sampler draws its seed when the first batch is requested.
            return chain(list(islice(batches, 1)), batches)


def _compute_model_fingerprint(flat_module: FlatModule) -> str:
    """Cover the initial values by their signs, which rounding on other hardware preserves."""
    digest = xxhash.xxh3_64()
    for tensor in flat_module.get_tensors():
        digest.update(np.packbits((tensor.flatten()[:_SIGN_SAMPLE_SIZE] > 0).cpu().numpy()).data)
    return f"{flat_module.layout.compute_fingerprint()} with initial values {digest.hexdigest()}"
