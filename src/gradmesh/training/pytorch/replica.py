"""One worker's copy of a module, with the program's real optimizers, schedulers and hooks.

A round has a body, in which the program computes its gradients, and then a step. Whatever else a
body changes either travels in a `Report`, or is a write that every worker makes itself.

`LearnerState.parameters` has the tensors of `FlatModule`. `optimizer_parts` is the result of
`encode_content` for these keys, with values as `serialization` packs them:

    format_version, step_count, stepped_indexes, tolerances, has_written, has_ever_written,
    may_edit_after_step, write_kinds, written_names, overwritten_values, and for an export
    tensors, buffer_names and written_values                                     (`Replica`)
    position, scheduler_types, initial_settings, settings, edits, last_edit      (`Schedule`)
    optimizer_types, states, extras, attributes, medians                         (`OptimizerState`)
    integer_buffers, averaged_buffers, statistic_buffers, late_step_counts       (`SharedBuffers`)

If the job uses gradmesh's own optimizer, the state of that follows, and may also stand alone.

A missing key has the program's initial value. Without `initial_settings`, the schedulers are
stepped up to `position`, and `settings` has only what the optimizers have changed.
"""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from typing import Any

import torch
from msgspec import Struct
from msgspec.structs import astuple
from torch import Tensor
from torch.optim import LBFGS, Optimizer
from torch.optim.lr_scheduler import LRScheduler

from gradmesh.arrays import FloatVector
from gradmesh.errors import InputError
from gradmesh.protocol import Gradient, LearnerState, Step
from gradmesh.training.pytorch.buffer_averaging import (
    SharedBuffers,
    encode_digest,
    list_agreed_names,
)
from gradmesh.training.pytorch.flat_module import FlatModule, collect_parameters
from gradmesh.training.pytorch.gradients import (
    GradientSum,
    UsedRows,
    clip_gradients,
    convert_gradient,
    limit_magnitude,
)
from gradmesh.training.pytorch.optimizer_state import OptimizerState
from gradmesh.training.pytorch.parameter_checks import ParameterChecks, Samples
from gradmesh.training.pytorch.schedule import (
    ProgramSettings,
    Schedule,
    Settings,
    compute_difference,
)
from gradmesh.training.pytorch.serialization import (
    decode_content,
    encode_content,
    extract_numbers,
    insert_numbers,
)
from gradmesh.training.pytorch.sparse_support import SparseSupport

FORMAT_VERSION = 2
MAX_WRITE_COUNT = 1024
OPTIMIZER_STATE_NAME = "optimizer.state"
# The kinds of an occasional write: whether an earlier round has written the same tensors.
LATER_WRITE, FIRST_WRITE = 1, 2
_DEFAULT_CONTENT: dict[str, Any] = {
    "format_version": FORMAT_VERSION,
    **dict.fromkeys(["step_count", "position", "tolerances"], 0),
    **dict.fromkeys(["has_written", "has_ever_written", "may_edit_after_step"], False),
    **dict.fromkeys(["scheduler_types", "optimizer_types", "initial_settings", "last_edit"]),
    **{name: [] for name in ("stepped_indexes", "edits", "states", "extras", "write_kinds")},
    **{name: {} for name in ("settings", "attributes", "medians", "integer_buffers")},
    "written_names": [],
    "written_values": {},
    "overwritten_values": {},
}


class Report(Struct, frozen=True):
    """What a body has done apart from its gradient. An entry has the workers' median.

    Attributes:
        step_count: The steps before it. As a string, it keeps stale totals out of the median.
        rates: The learning rate of each group, after `edits`.
        has_written: 1 if it changed a parameter or the optimizer's state.
        is_first: 1 if it is the first body of its process, which includes the program's setup.
        may_edit_after_step: 1 if the loop may depend on the round, and has spare iterations.
        numbers: The result of `OptimizerState.report_numbers`.
        remainders: Those of `SharedBuffers.encode_changes`.
        frozen_indexes: The result of `GradientSum.list_frozen_indexes`.
        write_kind: That of its occasional write, or 0.
        buffer_digests: Those of the result of `SharedBuffers.copy_new_values`.
    """

    step_count: str
    edits: Settings = {}
    rates: list[float] = []
    has_written: int = 0
    is_first: int = 0
    may_edit_after_step: int = 0
    hook_count: int = 0
    numbers: dict[str, tuple[float, int]] = {}
    remainders: dict[str, list[float]] = {}
    frozen_indexes: list[int] = []
    write_kind: int = 0
    buffer_digests: dict[str, list[int]] = {}


class Replica:
    """All of a `Learner` but the bodies. Each runs between `start_body` and `finish_body`.

    Attributes:
        is_exact: False from a step that lacked a necessary body until the next load.
        has_ever_written: Whether the report of any step had `has_written` or `buffer_digests`.
        has_written: Whether a body has changed a parameter or the optimizer since the last step.
        has_run_body: Whether a body has computed a gradient since the last step or load.
        retains_written_values: Whether an export needs the writes that follow a step. A module
            that writes in its forward pass repeats them itself.
        write_kinds: Those of the latest occasional writes that the model has, by round.
        written_samples: What the last body has written, each parameter with its earlier sample.
        may_edit_after_step: That of the last step's report.
        rate_factor: Multiplies every learning rate during the optimizers' step.
    """

    def __init__(
        self,
        flat_module: FlatModule,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[LRScheduler],
        round_count: int,
        scheduler_rounds: int = 1,
        max_gradient_norm: float | None = None,
        loop_state: dict[str, Any] | None = None,
    ) -> None:
        flat_module.check_optimizers(optimizers)
        if any(isinstance(optimizer, LBFGS) for optimizer in optimizers):
            raise InputError(
                "LBFGS evaluates its closure several times in a step, but a round has one mean "
                "gradient; use an optimizer that needs no closure"
            )
        self.flat_module, self.optimizers = flat_module, optimizers
        self.gradient_sum = GradientSum(flat_module)
        loop_state = {} if loop_state is None else loop_state
        self.program = ProgramSettings(flat_module.parameters, optimizers, schedulers, loop_state)
        self.schedule = Schedule(self.program, schedulers, round_count, scheduler_rounds)
        tables = [flat_module.parameters[index] for index in self.gradient_sum.sparse_indexes]
        self._sparse_support = SparseSupport(optimizers, tables)
        self._optimizer_state = OptimizerState(optimizers, flat_module.parameters)
        self._buffers = SharedBuffers(flat_module)
        self._checks = ParameterChecks(flat_module)
        self._max_gradient_norm = max_gradient_norm
        self.step_count, self.rate_factor = 0, 1.0
        self.is_exact = True
        self.has_ever_written = self.may_edit_after_step = self.has_written = False
        self._hook_count, self._has_jumped = 0, False
        self._own_report: Report | None = None
        self.write_kinds: dict[int, int] = {}
        self._new_buffers: dict[str, Tensor] = {}
        self.written_samples: dict[str, bytes] = {}
        self.retains_written_values = False
        # The parameters written since the last step, and the values of those written before it.
        self._written_names: set[str] = set()
        self._written_values: dict[str, Tensor] = {}
        # From before the writes that follow the job's last step.
        self._overwritten_values: dict[str, Tensor] = {}
        self._record_state({})

    def start_body(
        self, settings: Settings, position: int, values: Mapping[str, Tensor] | None = None
    ) -> None:
        """The body begins with `values` in the tensors of those names."""
        values, buffers = values or {}, self.flat_module.get_buffers() if values else {}
        for name in values.keys() - buffers.keys():
            self.flat_module.module.get_parameter(name).data.copy_(values[name])
            self.has_written = True
            self._written_names.add(name)
        # A second body must repeat no write, and an extension of the job no one-time write.
        self._is_extension = self.write_kinds.get(position) == FIRST_WRITE
        self._snapshot = self.save_state() if self.has_written or self._is_extension else None
        if values:
            self._record_state(self._used)
        for name in values.keys() & buffers.keys():
            buffers[name].copy_(values[name])
        self._buffers.add_excesses()
        self.program.write_values(settings)
        self.gradient_sum.clear_sum()

    def read_samples(self) -> dict[str, bytes]:
        """Return some values of each parameter."""
        return self._checks.split_samples(self._samples)

    def get_written_tensors(self) -> dict[str, Tensor]:
        """Return the module's tensors, with the new values of buffers that the body has changed."""
        return self.flat_module.module.state_dict(keep_vars=True) | self._new_buffers

    def assign_placeholders(self) -> None:
        self.gradient_sum.assign_placeholders(self._used)

    def finish_body(self) -> bool:
        """Return whether it wrote. `program.current` then has its settings."""
        self.flat_module.check_parameter_objects()
        self.flat_module.check_optimizers(self.optimizers)
        new_buffers = self._buffers.copy_new_values()
        if self._is_extension:
            self._buffers.restore_values(new_buffers)
            new_buffers = {}
        self._buffer_changes = self._buffers.encode_changes()
        self._buffers.restore_buffers()
        self._buffers.restore_tables()
        settings, samples, signatures = self.program.read_values(), self._samples, self._signatures
        self._record_state(self._used)
        self.written_samples = self._find_writes(samples, signatures)
        has_written = bool(self.written_samples)
        self.written_samples |= dict.fromkeys(new_buffers, b"")
        if self._snapshot:
            self.load_state(self._snapshot)
            self.program.write_values(settings)
        self._snapshot, self._hook_count = None, self._optimizer_state.count_hooks()
        self.has_written |= has_written and not self._is_extension
        if self.retains_written_values and not self._is_extension:
            self._written_names.update(self.written_samples)
        self.has_run_body, self._new_buffers = self.gradient_sum.minibatch_count > 0, new_buffers
        return has_written

    def has_new_values(self) -> bool:
        """Return whether the program has written to the module outside a body."""
        samples = self._checks.read_samples()
        return samples.tobytes() != self._samples.tobytes() or bool(self._buffers.copy_new_values())

    def list_changed_averages(self) -> list[str]:
        return self._buffers.list_changed_averages()

    def copy_tensors(self) -> dict[str, Tensor]:
        return {name: item.detach().clone() for name, item in self._list_tensors().items()}

    def keep_final_writes(self, earlier_values: Mapping[str, Tensor]) -> None:
        """Apply the last body's writes to buffers, since no step may. See `undo_final_writes`."""
        self._assign_tensors(self._new_buffers)
        names = (self._written_names | self._new_buffers.keys()) & earlier_values.keys()
        self._new_buffers, self._overwritten_values = {}, {n: earlier_values[n] for n in names}

    @property
    def has_final_writes(self) -> bool:
        return bool(self._overwritten_values)

    def undo_final_writes(self, position: int) -> None:
        """If the job goes back to `position`, they are due only after its next last step."""
        if self._overwritten_values and position < self.schedule.position:
            self._assign_tensors(self._overwritten_values)
            self.has_written, self._written_names, self._overwritten_values = False, set(), {}
            self._record_state(self._used)

    def create_gradient(
        self,
        edits: Settings,
        loss: float,
        next_step_index: int,
        weight: float,
        *,
        is_first: bool = False,
        may_edit_after_step: bool = False,
        write_kind: int = 0,
        reports_buffers: bool = False,
    ) -> Gradient:
        """Return the result of the last body, whose settings must include `edits`.

        `reports_buffers` makes an equal change of a buffer exact, but its replay then needs a body.
        """
        if not self.has_run_body:
            return Gradient(None, 0.0, next_step_index, weight)
        values, tables, usage = self.gradient_sum.compute_mean()
        if self._max_gradient_norm is not None:
            limit_magnitude([values, *(rows.values for rows in tables)], weight)
        changes, remainders = self._buffer_changes
        views = self._buffers.dense_layout.split_vector(values) if changes else {}
        for name, change in changes.items():
            views[name][...] = change
        self._own_report = report = Report(
            str(self.step_count),
            edits,
            self.list_rates(),
            int(self.has_written),
            int(is_first),
            int(may_edit_after_step or self.may_edit_after_step),
            self._hook_count,
            self._optimizer_state.report_numbers(),
            remainders,
            self.gradient_sum.list_frozen_indexes(),
            write_kind,
            {name: encode_digest(v) for name, v in self._new_buffers.items() if reports_buffers},
        )
        projections = self._checks.project_samples(self._samples)
        hyperparameters = extract_numbers(astuple(report), projections)
        rate = self.rate_factor * (sum(map(abs, report.rates)) if report.rates else 1.0)
        return Gradient(
            values,
            loss,
            next_step_index,
            weight,
            rate,
            None,
            usage,
            hyperparameters,
            buffer_slices=self.flat_module.buffer_slices,
            tables=tables,
        )

    @torch.enable_grad()
    def compute_extra_gradient(self, compute_loss: Callable[[], Tensor], weight: float) -> Gradient:
        """Return a gradient that no step uses. It leaves the result of the last body unchanged."""
        gradient_sum, trained = GradientSum(self.flat_module), collect_parameters(self.optimizers)
        parameters = [parameter for parameter in trained if parameter.requires_grad]
        gradients = torch.autograd.grad(loss := compute_loss(), parameters, allow_unused=True)
        for parameter, gradient in zip(parameters, gradients, strict=True):
            parameter.grad = gradient
        gradient_sum.add_gradients(trained, may_keep=True)
        self._buffers.restore_buffers()
        self._buffers.restore_tables()
        values, tables, _ = gradient_sum.compute_mean()
        slices = self.flat_module.buffer_slices
        return Gradient(values, loss.item(), 0, weight, buffer_slices=slices, tables=tables)

    def needs_body(self, step: Step) -> bool:
        """Whether the step follows writes, or uses hooks, that only a body can give this worker."""
        if self.has_run_body:
            return False
        report, _ = self._decode_report(step)
        lacks_objects = report.hook_count > self._hook_count or self.schedule.lacks_functions
        # In an extension, the loop's flag must follow although the write is discarded.
        is_extension = self.write_kinds.get(step.position) == FIRST_WRITE
        lacks_writes = report.has_written > self.has_written
        lacks_buffers = bool(list_agreed_names(report.buffer_digests))
        return lacks_objects or is_extension or lacks_writes or lacks_buffers

    def apply_step(self, step: Step, counter_offset: int = 0) -> bool:
        """Return whether the step has the report of its round.

        A load does not restore a hook's own variables. So the step after one runs twice, with
        discarded steps in between, and must give one result. Their number depends on
        `counter_offset`, so that a hook's counter takes effect in different rounds on the workers.
        """
        self.is_exact &= not self.needs_body(step)
        new_buffers = self._new_buffers
        if not (self._has_jumped and self._optimizer_state.count_hooks()):
            return self._run_step(step, new_buffers)
        snapshot, results = self.save_state(), []
        # A repeat of the same gradient would leave an average unchanged.
        for factor in (1, *[-2] * (1 + counter_offset)):
            tables = [rows._replace(values=factor * rows.values) for rows in step.tables]
            self._run_step(
                replace(step, gradient=factor * step.gradient, tables=tables), new_buffers
            )
            results.append((self._samples, self.program.current))
            self.load_state(snapshot)
        has_report, (samples, settings) = self._run_step(step, new_buffers), results[0]
        changed_names = self._checks.list_changed_names(samples, self._samples)
        for name in (*changed_names, *compute_difference(settings, self.program.current)):
            raise InputError(
                f"two runs of the step of round {step.position} give different values of {name!r}, "
                "so a step hook has variables that a restart or a repeat does not restore; keep "
                "them, and any scheduler that it steps, in loop_state or in optimizer.state"
            )
        return has_report

    def _run_step(self, step: Step, new_buffers: Mapping[str, Tensor]) -> bool:
        self._has_jumped, self._overwritten_values = False, {}
        report, projections = self._decode_report(step)
        if projections and self.is_exact:
            self._checks.update_tolerances(
                self._samples, projections, is_initial=not self.step_count
            )
            self._checks.compare_samples(
                self._samples, projections, step.position, self._checks.tolerances
            )
        is_first = bool(report.is_first)
        self.schedule.start_step(step.position, report.edits, is_first_iteration=is_first)
        self._assign_rates(report, step.position)
        self._optimizer_state.assign_numbers(report.numbers)
        changes = step.gradient, report.remainders, report.buffer_digests, new_buffers
        self._buffers.apply_changes(*changes, is_first_step=not self.step_count)
        # A single worker can set any bit of the usage.
        indexes = [
            index
            for index in self.gradient_sum.decode_usage(step.usage)
            if self.flat_module.parameters[index].requires_grad or index in report.frozen_indexes
        ]
        self.gradient_sum.clear_sum()
        self._copy_written_values()
        used = self._run_optimizers(step, indexes)
        self.schedule.finish_step(step.position)
        self._checks.check_finite_values(used, step.position)
        self._buffers.record_values()
        self.step_count += 1
        self.has_ever_written |= bool(report.has_written or report.buffer_digests)
        if report.write_kind:
            self.write_kinds.setdefault(step.position, report.write_kind)
            self.write_kinds = dict(list(self.write_kinds.items())[-MAX_WRITE_COUNT:])
        self.may_edit_after_step = bool(report.may_edit_after_step)
        self.has_written, previous_samples = False, self._samples
        self._record_state(used)
        self._checks.add_tolerance(previous_samples, self._samples)
        return bool(report.rates)

    def list_rates(self) -> list[float]:
        return [float(group["lr"]) for group in self._list_rated_groups()]

    def get_parameters(self) -> FloatVector:
        return self.flat_module.create_vector()

    def read_exported_model(self) -> FloatVector:
        """A parameter that the loop has written, as by a mask, is as before the last step."""
        return self.read_model(self._written_values)

    def read_model(self, replacements: Mapping[str, Tensor]) -> FloatVector:
        tensors = self.flat_module.layout.split_vector(vector := self.get_parameters())
        for name, values in replacements.items():
            tensors[name][...] = values.numpy(force=True)
        return vector

    def save_state(self) -> LearnerState:
        parts = encode_content(self._export_content())
        return LearnerState(self.flat_module.create_vector(), parts, self.is_exact)

    def load_state(self, state: LearnerState, *, is_compared: bool = False) -> None:
        """With `is_compared`, raise InputError if the same step has other parameters there."""
        content = _DEFAULT_CONTENT | decode_content(state.optimizer_parts, self.flat_module.device)
        if content["format_version"] != FORMAT_VERSION:
            raise InputError(
                f"the PyTorch state has the format version {content['format_version']}, expected "
                f"{FORMAT_VERSION}; install the release that wrote it"
            )
        self._has_jumped |= (has_jumped := content["step_count"] != self.step_count)
        samples, tolerances = self._samples, self._checks.tolerances.copy()
        self.flat_module.load_vector(state.parameters)
        self._load_content(content)
        self.is_exact = state.is_exact
        self._record_state(dict.fromkeys(content["stepped_indexes"]))
        if is_compared and not has_jumped:
            projections = self._checks.project_samples(self._samples)
            self._checks.compare_samples(samples, projections, self.schedule.position, tolerances)

    def _list_tensors(self) -> dict[str, Tensor]:
        return dict(self.flat_module.module.named_parameters()) | self.flat_module.get_buffers()

    def _assign_tensors(self, values: Mapping[str, Tensor]) -> None:
        tensors = self._list_tensors()
        for name, item in values.items():
            tensors[name].data.copy_(item)
        self._buffers.record_values()

    def _copy_written_values(self) -> None:
        names, self._written_names = self._written_names, set()
        parameters = self.flat_module.module.named_parameters() if names else ()
        self._written_values = {n: item.detach().clone() for n, item in parameters if n in names}

    def _export_content(self) -> dict[str, Any]:
        content: dict[str, Any] = {
            "format_version": FORMAT_VERSION,
            "step_count": self.step_count,
            "tensors": [(spec.name, spec.shape) for spec in self.flat_module.layout.tensors],
            "buffer_names": list(self.flat_module.get_buffers()),
            "stepped_indexes": list(self._used),
            "tolerances": self._checks.tolerances.tolist(),
            "has_written": self.has_written,
            "has_ever_written": self.has_ever_written,
            "may_edit_after_step": self.may_edit_after_step,
            "write_kinds": list(self.write_kinds.items()),
            "written_names": sorted(self._written_names),
            "written_values": self._written_values,
            "overwritten_values": self._overwritten_values,
        }
        for part in (self.schedule, self._optimizer_state, self._buffers):
            content |= part.export_content()
        return content

    def _load_content(self, content: dict[str, Any]) -> None:
        for part in (self.schedule, self._optimizer_state, self._buffers):
            part.load_content(content)
        self.step_count, self._checks.tolerances[:] = content["step_count"], content["tolerances"]
        self.has_written = content["has_written"]
        self.has_ever_written = content["has_ever_written"]
        self.may_edit_after_step = content["may_edit_after_step"]
        self.write_kinds = dict(content["write_kinds"])
        self._written_names = set(content["written_names"])
        self._written_values = content["written_values"]
        self._overwritten_values = content["overwritten_values"]

    def _record_state(self, used: UsedRows) -> None:
        """Make the current values those against which the next body's writes are detected."""
        self._used, self._samples = used, self._checks.read_samples()
        self._signatures = {
            **self._checks.compute_signatures(used, set(self._buffers.list_bounded_tables())),
            **self._buffers.compute_signatures(),
            OPTIMIZER_STATE_NAME: self._optimizer_state.compute_signature(),
        }
        self.has_run_body = False
        self._own_report = None
        self._new_buffers = {}

    def _find_writes(self, samples: Samples, signatures: dict[str, object]) -> dict[str, bytes]:
        if signatures == self._signatures and samples.tobytes() == self._samples.tobytes():
            return {}
        before, after = map(self._checks.split_samples, (samples, self._samples))
        return {
            name: before.get(name, b"")
            for name, signature in signatures.items()
            if signature != self._signatures[name] or before.get(name) != after.get(name)
        }

    def _decode_report(self, step: Step) -> tuple[Report, list[float]]:
        if step.hyperparameters:
            fields, projections = insert_numbers(step.hyperparameters)
            if (report := Report(*fields)).step_count == str(self.step_count):
                return report, projections
        return Report(str(self.step_count)), []

    def _list_rated_groups(self) -> list[dict[str, Any]]:
        groups = (group for optimizer in self.optimizers for group in optimizer.param_groups)
        return [group for group in groups if group.get("lr") is not None]

    def _assign_rates(self, report: Report, position: int) -> None:
        """The last bits of a scheduler's result can depend on the machine."""
        # A replay may follow a deliberate change of a scheduler's function.
        is_checked = self._own_report or report.hook_count
        for group, rate in zip(self._list_rated_groups(), report.rates, strict=False):
            if (own_rate := float(group["lr"])) == rate:
                continue
            if is_checked and not math.isclose(own_rate, rate, rel_tol=1e-5, abs_tol=1e-15):
                raise InputError(
                    f"the learning rate of round {position} is {own_rate} here and {rate} in the "
                    "job; use the same optimizer and scheduler arguments on every worker, and keep "
                    "a scheduler that a hook steps in loop_state"
                )
            group["lr"] = group["lr"].fill_(rate) if torch.is_tensor(group["lr"]) else rate

    @contextmanager
    def _scale_rates(self) -> Iterator[None]:
        groups = self._list_rated_groups() if self.rate_factor != 1 else []
        rates = [group["lr"] for group in groups]
        for group, rate in zip(groups, rates, strict=True):
            group["lr"] = rate * self.rate_factor
        yield
        for group, rate in zip(groups, rates, strict=True):
            group["lr"] = rate

    def _run_optimizers(self, step: Step, indexes: list[int]) -> UsedRows:
        """Step the parameters with these indexes. The result is checked for later writes."""
        flat_module, gradients = self.flat_module, []
        means, used = self.gradient_sum.split_step(step, indexes), dict.fromkeys(indexes)
        self._buffers.renormalize_rows({flat_module.parameters[i]: means[i] for i in indexes})
        sparse = self._sparse_support.find_sparse_parameters()
        for index, parameter in flat_module.parameters.items():
            parameter.grad = None
            if (mean := means.get(index)) is None:
                continue
            if mean.is_sparse and index in self.gradient_sum.sparse_indexes:
                used[index] = mean._indices()[0]
            gradient = convert_gradient(parameter, mean, is_sparse=parameter in sparse)
            parameter.grad = gradient
            gradients.append(gradient)
        if self._max_gradient_norm is not None:
            clip_gradients(gradients, self._max_gradient_norm)
        with _seed_generators(flat_module, self.step_count), self._scale_rates():
            for optimizer in self.optimizers:
                optimizer.step()
        for parameter in flat_module.parameters.values():
            parameter.grad = None
        return used


@contextmanager
def _seed_generators(flat_module: FlatModule, step_count: int) -> Iterator[None]:
    """Give a step the same random numbers on every worker, and leave the loop's own alone."""
    states = [generator.get_state() for generator in flat_module.generators]
    flat_module.seed_generators(-1, step_count)
    try:
        yield
    finally:
        for generator, state in zip(flat_module.generators, states, strict=True):
            generator.set_state(state)
