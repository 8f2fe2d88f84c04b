"""Replays the log with a new optimizer, and compares every worker's bits with the result.

The history checker's decoders read the log. Of the product, only the optimizer takes part.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import pairwise

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.chunks import Payload
from gradmesh.protocol import (
    ROUNDS_KEY,
    TERMS_PER_VERSION,
    Amendment,
    Learner,
    LearnerState,
    Overrides,
    ProtocolSettings,
    Step,
    TableRows,
    decode_checkpoint,
)
from gradmesh.simulation.simulator import Simulator
from gradmesh.verification.history import HistoryReport
from gradmesh.verification.history.events import Event
from gradmesh.verification.history.fingerprints import decode_tables, decode_values
from gradmesh.verification.history.formats import EntryId, Header, Vector, decode_record
from gradmesh.verification.history.recorder import Recorder

_RATE_KEY = "training.learning_rate"


@dataclass(slots=True)
class LogArchive:
    """Every entry that a worker has written, and each worker's states in its checkpoints."""

    entries: dict[EntryId, tuple[Header, Vector | None]] = field(default_factory=dict)
    checkpoints: dict[EntryId, set[tuple[int, bytes]]] = field(
        default_factory=lambda: defaultdict(set)
    )

    def replay_log(
        self,
        last_id: EntryId,
        learner: Learner,
        settings: ProtocolSettings,
        amendments: list[Amendment],
    ) -> Iterator[tuple[EntryId, bytes]]:
        """Yield the state after each ancestor of `last_id`, whose child states what it did."""
        lineage = [self.entries[last_id]]
        while entry := self.entries.get(lineage[-1][0].parent):
            lineage.append(entry)
        states, model = [learner.save_state()], learner.get_parameters()
        yield lineage[-1][0].parent, _encode_state(states[0])
        overrides, max_positions, step_counts = Overrides(), [0], [0]
        # The step count and the highest position before each change or repair, and the values then.
        changes: list[tuple[int, int, Overrides]] = []

        def list_pending_changes() -> list[tuple[int, int, Overrides]]:
            return [c for c in changes if step_counts[-1] < c[0] and max_positions[-1] <= c[1]]

        def find_former_overrides() -> Overrides | None:
            return next((change[2] for change in list_pending_changes()), None)

        def record_change() -> None:
            if find_former_overrides() is None:
                changes.append((step_counts[-1], max_positions[-1], overrides))

        for (header, vector), (child, _) in pairwise(reversed(lineage)):
            first, last = (term // TERMS_PER_VERSION for term in (header.parent[0], header.term))
            for amendment in amendments[first:last]:
                if _RATE_KEY in amendment.overrides:
                    record_change()
                reached = max([max_positions[-1], *(c[1] for c in list_pending_changes())])
                overrides = _apply_amendment(overrides, amendment, reached, settings)
            if header.plan.has_result and not child.plan.has_result:
                changes.clear()
            is_selection = child.plan.position == overrides.get(ROUNDS_KEY, settings.rounds)
            if child.plan.restored_index is not None and not is_selection:
                record_change()
            step_overrides = overrides
            if (former := find_former_overrides()) is not None:
                step_overrides = {k: v for k, v in overrides.items() if k != _RATE_KEY}
                step_overrides |= {k: v for k, v in former.items() if k == _RATE_KEY}
            source = -1 if child.plan.restored_index is None else child.plan.restored_index
            max_positions.append(max(max_positions[source], child.plan.position))
            step_counts.append(step_counts[source] + (child.plan.round > header.plan.round))
            if child.plan.restored_index is not None:
                learner.load_state(states[child.plan.restored_index])
            elif child.plan.round > header.plan.round:
                assert vector and header.round_sum
                weight, position = header.round_sum.weight, child.plan.position - 1
                step = _decode_step(vector, weight, position, model)
                learner.apply_step(replace(step, overrides=step_overrides))
            states.append(learner.save_state())
            yield child.parent, _encode_state(states[-1])


class ArchivingRecorder(Recorder):
    def __init__(self, index: int, emit: Callable[[Event], None], archive: LogArchive) -> None:
        super().__init__(index, emit)
        self._archive = archive

    def observe_write(self, location: tuple[int, int], record: Payload) -> None:
        for entry in decode_record(bytes(record)).entries:
            entry_id, header = entry.signed.decode_header()
            self._archive.entries.setdefault(entry_id, (header, entry.vector))
        super().observe_write(location, record)

    def observe_checkpoint(self, digest: bytes, parts: Sequence[Buffer]) -> None:
        checkpoint = decode_checkpoint(b"".join(parts))
        state = _encode_state(checkpoint.learner_state)
        self._archive.checkpoints[checkpoint.entry].add((self._index, state))
        super().observe_checkpoint(digest, parts)


def check_replicas(
    archive: LogArchive, simulator: Simulator, stalled_indexes: set[int], report: HistoryReport
) -> None:
    """A worker that differs loads the certified checkpoint, so its earlier ones count too."""
    replays: dict[EntryId, dict[EntryId, bytes]] = {}
    for index, worker in simulator.workers.items():
        stored = worker.read_state() if worker.has_final_model() else None
        if stored is None or worker.final_model is None:
            continue
        # One that was removed during an extension exits with the first result.
        if index not in simulator.membership.members and stored.head.plan.needs_gradients:
            continue
        if (head := stored.head.entry) not in replays:
            scenario, amendments = simulator.scenario, simulator.membership.amendments
            learner = scenario.create_learner(index)
            replays[head] = dict(archive.replay_log(head, learner, scenario.settings, amendments))
        *_, expected = replays[head].values()
        report.counts["replayed workers"] += 1
        # A worker whose learner hangs finishes without it, and leaves it in an earlier state.
        states = [*replays[head].values()] if index in stalled_indexes else [expected]
        has_state = _encode_state(worker.learner.save_state()) in states
        if not (has_state and expected.startswith(worker.final_model.tobytes())):
            report.add_finding("replay", f"worker {index} ends with other bits than the log gives")
    expected_states = {key: state for states in replays.values() for key, state in states.items()}
    for entry_id, expected in expected_states.items():
        if indexes := sorted(i for i, state in archive.checkpoints[entry_id] if state != expected):
            message = (
                f"workers {indexes} saved other bits at entry {entry_id[1]} than the log gives"
            )
            report.add_finding("replay", message)


def _apply_amendment(
    previous: Overrides, amendment: Amendment, position: int, settings: ProtocolSettings
) -> Overrides:
    overrides = previous | amendment.overrides
    if amendment.action == "finish" or int(amendment.overrides.get(ROUNDS_KEY, 10**9)) <= position:
        end = position + int(overrides.get("training.decay_rounds", settings.decay_rounds))
        overrides[ROUNDS_KEY] = min(end, int(previous.get(ROUNDS_KEY, settings.rounds)))
    return overrides


def _decode_step(vector: Vector, weight: float, position: int, model: FloatVector) -> Step:
    size = len(model) - sum(rows.row_count * rows.width for rows in vector.tables)
    tables = [
        TableRows(indexes, (values * (1 / weight)).astype(model.dtype))
        for indexes, values in decode_tables(vector)
    ]
    mean = decode_values(vector, size) * (1 / weight)
    return Step(mean.astype(model.dtype), position, 0, tables=tables)


def _encode_state(state: LearnerState) -> bytes:
    return b"".join([state.parameters.tobytes(), *state.optimizer_parts])
