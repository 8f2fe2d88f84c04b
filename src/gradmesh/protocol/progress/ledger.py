"""The progress of a job: a pure function of its settings, its amendments and its log's headers."""

from collections.abc import Mapping
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace

from gradmesh.arrays import Buffer
from gradmesh.protocol.consensus.members import Amendment, Membership
from gradmesh.protocol.consensus.roster import count_attackers
from gradmesh.protocol.progress import participation, retention, stopping
from gradmesh.protocol.progress.accounts import ModelProgress, amend_accounts, record_step
from gradmesh.protocol.progress.participation import WORKER_TYPE, Participation
from gradmesh.protocol.progress.repairs import Claim
from gradmesh.protocol.progress.retention import Snapshot
from gradmesh.protocol.progress.schedule import is_last_part, sum_remaining_factors
from gradmesh.protocol.progress.tables import Flags, Table, copy_table
from gradmesh.protocol.wire.actions import Log
from gradmesh.protocol.wire.entries import CheckpointId, Header, RoundSum
from gradmesh.protocol.wire.masks import decode_mask, encode_mask, pack_mask, unpack_mask
from gradmesh.protocol.wire.plans import PlannedCheckpoint, RoundPlan
from gradmesh.protocol.wire.settings import ProtocolSettings
from gradmesh.protocol.wire.signatures import decode_statement

# Between two periodic checkpoints, departures may cause this many more.
_MAX_DEPARTURE_CHECKPOINTS = 4


class Ledger(Struct, kw_only=True, dict=True):
    """The state after one entry. Only `advance_ledger` assigns to it, before it returns it.

    Attributes:
        extension_rounds: The rounds that repairs and the operator's restores have added.
        repair_rounds: Those of repairs.
        remaining_rounds: Those that are left, with the repair that the debts would need.
        failed_index: The first entry whose sum is not that of its totals, or 0.
        failed_restore_version: The latest amendment whose checkpoint was not retained, or 0.
        restore_indexes: The checkpoints before departures, to which a repair may return.
        restored_indexes: The checkpoint that each restore in the retained log has loaded.
        periodic_index: The newest checkpoint that serves to shorten the log, or the result.
        stripe_count: The size of the log since then.
        departure_count: The checkpoints that departures have caused since then.
        has_result: Whether the model is final, certified or not.
    """

    model: ModelProgress
    worker_bytes: bytes
    snapshots: tuple[Snapshot, ...]
    membership_version: int = 0
    round: int = 0
    model_number: int = 0
    restored_model_number: int = 0
    max_total_age: int = 0
    extension_rounds: int = 0
    repair_rounds: int = 0
    skipped_rounds: int = 0
    remaining_rounds: int = 0
    failed_index: int = 0
    failed_restore_version: int = 0
    restore_indexes: tuple[int, ...] = ()
    restored_indexes: dict[int, int] = {}
    periodic_index: int = 0
    stripe_count: int = 0
    departure_count: int = 0
    required: bytes = b""
    needs_validation: bool = False
    has_result: bool = False

    @property
    def workers(self) -> Table:
        return np.frombuffer(self.worker_bytes, WORKER_TYPE)

    @property
    def model_position(self) -> int:
        """It is below the plan's position if early stopping has returned to an earlier version."""
        return self.model.selected_position or self.model.position

    @cached_property
    def plan(self) -> RoundPlan:
        best_indexes = self.model.best_indexes if self.needs_validation else ()
        awaited = participation.find_awaited_workers(self.workers, self.round)
        return RoundPlan(
            round=self.round,
            position=self.model.position,
            model_number=self.model_number,
            min_model_number=max(
                self.restored_model_number, self.model_number - self.max_total_age
            ),
            cursors=self.model.accounts["cursor"],
            checkpoints=tuple(
                PlannedCheckpoint(item.index, item.round, item.model.position, item.certified)
                for item in self.snapshots
            ),
            needs_gradients=not self.has_result,
            needs_validation=self.needs_validation,
            reference_index=best_indexes[-1] if best_indexes else None,
            awaited_mask=0 if self.has_result else pack_mask(awaited),
            required_mask=decode_mask(self.required),
            restored_indexes=self.restored_indexes,
            is_final=self.has_result and self.snapshots[-1].certified is not None,
        )


class StepUpdate(NamedTuple):
    """Apply the entry's vector."""

    position: int
    owner_factors: Mapping[int, float]


class RestoreUpdate(NamedTuple):
    """Load a certified checkpoint, which the plans retain until a later one is the log's base."""

    checkpoint: CheckpointId


class Transition(NamedTuple):
    """Unless `update` is a step, the entry's sum is not applied, and advances no cursor."""

    ledger: Ledger
    update: StepUpdate | RestoreUpdate | None
    events: tuple[Log, ...]


def create_ledger(settings: ProtocolSettings, membership: Membership) -> Ledger:
    """Return the ledger of the job's initial state and members."""
    return resume_ledger(settings, membership.copy_version(0), 0)


def resume_ledger(
    settings: ProtocolSettings,
    membership: Membership,
    entry_index: int,
    *,
    round_number: int = 0,
    position: int = 0,
    cursors: Mapping[int, int] | None = None,
    applied_weights: Mapping[int, float] | None = None,
    clipped_workers: Mapping[int, float] | None = None,
    debts: Mapping[int, float] | None = None,
    extension_rounds: int = 0,
    selected_position: int | None = None,
    is_finished: bool = False,
) -> Ledger:
    """Return the ledger of a log that starts at `entry_index`, after all of `membership`.

    Args:
        cursors: A worker whose cursor is above 0 has trained, also if it is no member.
        applied_weights: As in `WeightSummary`, like `clipped_workers`. The default is 1.
        debts: The part of the learning rate so far that each worker has missed.
        selected_position: That of a finished job's model, if it is an earlier version.
    """
    workers = np.zeros(membership.index_count, WORKER_TYPE)
    for index in membership.members:
        participation.add_member(workers, index, membership)
    factor_sum = sum_remaining_factors(settings, 0) - sum_remaining_factors(settings, position)
    model = ModelProgress(b"", position, position, position, factor_sum, factor_sum)
    accounts = model.copy_accounts(len(workers))
    for index, cursor in (cursors or {}).items():
        accounts["cursor"][index] = cursor
    for index, fraction in (clipped_workers or {}).items():
        accounts["clipped_weight"][index] = 1 - fraction
    for index, weight in (applied_weights or {}).items():
        accounts["deficit"][index] = max(0, 1 - weight - accounts["clipped_weight"][index])
    for index, debt in (debts or {}).items():
        accounts["debt"][index], workers["missed_count"][index] = debt * factor_sum, debt * position
    has_trained = accounts["cursor"] > 0
    accounts["first_round"], accounts["last_round"] = has_trained, has_trained * round_number
    accounts["step_count"] = accounts["cursor"] // settings.local_steps
    workers["has_rows"] |= has_trained
    workers["is_empty"] &= ~has_trained
    workers["is_expected"] = (workers["is_member"] | has_trained) & ~workers["is_empty"]
    model = replace(model, account_bytes=accounts.tobytes(), selected_position=selected_position)
    return Ledger(
        model=model,
        worker_bytes=workers.tobytes(),
        snapshots=(Snapshot(entry_index, round_number, model),),
        membership_version=membership.version,
        round=round_number,
        extension_rounds=extension_rounds,
        remaining_rounds=settings.rounds - position,
        periodic_index=entry_index,
        required=b"" if is_finished else encode_mask(pack_mask(workers["is_member"])),
        needs_validation=not is_finished and stopping.is_validation_due(settings, position),
        has_result=is_finished,
    )


def advance_ledger(
    ledger: Ledger, header: Header, settings: ProtocolSettings, membership: Membership
) -> Transition:
    builder = _TransitionBuilder(ledger, header, settings)
    for amendment in membership.amendments[ledger.membership_version : header.membership_version]:
        builder.apply_amendment(amendment, membership)
    if header.round_sum and not ledger.has_result:
        builder.apply_sum(header.round_sum)
    return builder.create_transition()


def encode_ledger(ledger: Ledger) -> bytes:
    return msgpack.encode(ledger)


def decode_ledger(data: Buffer) -> Ledger:
    return decode_statement(data, Ledger)


class _TransitionBuilder:
    def __init__(self, parent: Ledger, header: Header, settings: ProtocolSettings) -> None:
        self._parent, self._index, self._settings = parent, header.index, settings
        self._compute_seconds = header.round_sum.compute_seconds if header.round_sum else 0.0
        self._ledger = replace(parent)
        self._workers = copy_table(parent.worker_bytes, WORKER_TYPE)
        self._snapshots = {item.index: item for item in parent.snapshots}
        self._update: StepUpdate | RestoreUpdate | None = None
        self._events: list[Log] = []
        self._workers["voted_round"][unpack_mask(header.voters, len(self._workers))] = parent.round
        self._ledger.stripe_count += max(1, len(header.stripe_digests) - 1)
        retention.certify_snapshots(self._snapshots, header.certified)

    def apply_amendment(self, amendment: Amendment, membership: Membership) -> None:
        ledger, row_count = self._ledger, max(len(self._workers), amendment.member.index + 1)
        ledger.membership_version = amendment.version
        self._workers = copy_table(self._workers.tobytes(), WORKER_TYPE, row_count)
        participation.amend_workers(self._workers, amendment, membership)
        ledger.model = amend_accounts(ledger.model, amendment, row_count)
        for index, item in self._snapshots.items():
            model = amend_accounts(item.model, amendment, row_count)
            self._snapshots[index] = replace(item, model=model)
        if amendment.action != "restore":
            return
        snapshot = self._snapshots.get(amendment.checkpoint_index)
        if snapshot and snapshot.certified and not self._parent.plan.is_final:
            ledger.has_result, ledger.restore_indexes = False, ()
            self._restore_snapshot(
                snapshot, f"for the operator's restore of round {snapshot.round}"
            )
        else:
            ledger.failed_restore_version = amendment.version
            message = f"amendment {amendment.version} restores nothing: the job has finished, or "
            message += f"no longer retains checkpoint {amendment.checkpoint_index}"
            self._events.append(Log("restore_failed", message, is_warning=True))

    def apply_sum(self, round_sum: RoundSum) -> None:
        ledger, settings = self._ledger, self._settings
        ledger.required = b""
        if not (round_sum.is_conserved or ledger.failed_index):
            ledger.failed_index = self._index
            message = f"the vector of entry {self._index} is not the sum of the workers' totals"
            self._events.append(Log("audit_alarm", message, is_warning=True))
        parts = participation.record_reports(self._workers, round_sum, ledger.round, settings)
        if round_sum.has_expired_rows:
            ledger.restore_indexes = ()
        if self._repair_absences(parts.is_contributing):
            return
        if ledger.model.position == settings.rounds:
            self._select_result(round_sum, parts)
        elif round_sum.weight:
            self._plan_restore_point(parts.is_absent)
            if ledger.needs_validation and round_sum.validations:
                self._validate_model(round_sum, parts)
            self._take_step(round_sum, parts)

    def create_transition(self) -> Transition:
        ledger, settings, workers = self._ledger, self._settings, self._workers
        position = ledger.model.position
        ledger.remaining_rounds = settings.rounds - position
        ledger.needs_validation = stopping.is_validation_due(settings, position)
        if not ledger.has_result and workers["missed_count"].any():
            ledger.remaining_rounds += self._count_repair_rounds()
        if position == settings.rounds and isinstance(self._update, StepUpdate):
            # One more round, without a step, shows the last validation and who has returned.
            ledger.has_result = not (ledger.needs_validation or ledger.remaining_rounds)
            if ledger.remaining_rounds:
                ledger.required = encode_mask(pack_mask(self._find_restarting_workers()))
        ledger.needs_validation &= not ledger.has_result
        is_synchronous = ledger.needs_validation or is_last_part(settings, position)
        ledger.max_total_age = (
            0 if is_synchronous or self._is_small_job() else settings.max_total_age
        )
        ledger.worker_bytes = workers.tobytes()
        self._plan_checkpoints()
        return Transition(ledger, self._update, tuple(self._events))

    def _is_small_job(self) -> bool:
        return not count_attackers(int(np.count_nonzero(self._workers["is_member"])))

    def _create_claim(self, is_present: Flags) -> Claim:
        """All repairs together add at most the longest total absence, and the job's own rounds."""
        ledger, settings, workers = self._ledger, self._settings, self._workers
        is_reliable = participation.find_reliable_workers(workers, ledger.round, settings)
        longest_absence = int(workers["missed_count"].max(initial=0, where=workers["is_member"]))
        max_rounds = min(longest_absence, settings.rounds) - ledger.repair_rounds
        is_claimant = is_present & is_reliable
        return Claim(settings, ledger.model, is_claimant, max_rounds, self._is_small_job())

    def _find_restore(self, claim: Claim, is_present: Flags) -> Snapshot | None:
        return claim.find_restore(
            map(self._snapshots.__getitem__, self._ledger.restore_indexes), is_present
        )

    def _count_repair_rounds(self) -> int:
        """Return the length of the repair that would follow if all members were present."""
        is_present = self._workers["is_member"] & self._workers["is_expected"]
        claim = self._create_claim(is_present)
        if snapshot := self._find_restore(claim, is_present):
            return claim.model.step_count - snapshot.model.step_count
        return claim.count_extension_rounds()

    def _find_restarting_workers(self) -> Flags:
        absent_counts = self._ledger.model.accounts["absent_count"]
        timeout = self._settings.network.start_timeout_seconds
        is_recent = (absent_counts > 0) & (absent_counts * self._compute_seconds < timeout)
        return self._create_claim(is_recent).is_claimant

    def _repair_absences(self, is_present: Flags) -> bool:
        """Return whether the round's sum is discarded."""
        ledger = self._ledger
        if not self._workers["missed_count"].any():
            return False
        claim, reason = self._create_claim(is_present), "to restore the workers' weights"
        if snapshot := self._find_restore(claim, is_present):
            # Otherwise the job takes no step until the checkpoint is certified.
            if snapshot.certified:
                ledger.repair_rounds += self._restore_snapshot(snapshot, reason)
            return True
        if count := claim.count_extension_rounds():
            ledger.repair_rounds += count
            ledger.restore_indexes = ()
            ledger.model = replace(ledger.model, position=ledger.model.position - count)
            self._record_repeat(count, reason)
            # The totals have the rate of the former position.
            self._invalidate_totals()
        return count > 0

    def _restore_snapshot(self, snapshot: Snapshot, reason: str) -> int:
        ledger = self._ledger
        count = max(0, ledger.model.step_count - snapshot.model.step_count)
        ledger.restore_indexes = tuple(i for i in ledger.restore_indexes if i <= snapshot.index)
        self._load_checkpoint(snapshot, snapshot.model)
        self._record_repeat(count, reason)
        return count

    def _load_checkpoint(self, snapshot: Snapshot, model: ModelProgress) -> None:
        assert snapshot.certified
        ledger, self._update = self._ledger, RestoreUpdate(snapshot.certified)
        ledger.model = model
        ledger.restored_indexes = ledger.restored_indexes | {self._index: snapshot.index}
        self._invalidate_totals()

    def _invalidate_totals(self) -> None:
        self._ledger.restored_model_number = self._ledger.model_number = (
            self._parent.model_number + 1
        )

    def _record_repeat(self, count: int, reason: str) -> None:
        self._ledger.extension_rounds += count
        message = f"the schedule went back by {count} rounds {reason}"
        self._events.append(
            Log("repeat", f"{message}; its position is {self._ledger.model.position}")
        )

    def _plan_restore_point(self, is_absent: Flags) -> None:
        """Retain the models before the first and the two latest departures, until all are back."""
        ledger = self._ledger
        if not is_absent.any():
            ledger.restore_indexes = ()
            return
        absent_counts = ledger.model.accounts["absent_count"]
        step_counts = ledger.model.step_count - absent_counts[is_absent]
        indexes = [
            i for i in ledger.restore_indexes if self._snapshots[i].model.step_count in step_counts
        ]
        is_new = (
            not indexes or self._snapshots[indexes[-1]].model.step_count < ledger.model.step_count
        )
        is_departing = self._create_claim(is_absent & (absent_counts == 0)).is_claimant
        if is_new and is_departing.any() and ledger.departure_count < _MAX_DEPARTURE_CHECKPOINTS:
            ledger.departure_count += 1
            indexes = [*indexes[:1], *indexes[1:][-1:], self._plan_parent_checkpoint()]
        ledger.restore_indexes = tuple(indexes)

    def _plan_parent_checkpoint(self) -> int:
        index = self._index - 1
        self._snapshots.setdefault(index, Snapshot(index, self._parent.round, self._parent.model))
        return index

    def _compare_versions(self, round_sum: RoundSum) -> stopping.Comparison:
        ledger = self._ledger
        if not ledger.model.best_indexes:
            return stopping.Comparison(is_best=True)
        ledger.model = stopping.record_validations(ledger.model, round_sum.validations)
        best_position = self._snapshots[ledger.model.best_indexes[-1]].model.position
        return stopping.compare_versions(ledger.model, best_position, self._workers, self._settings)

    def _validate_model(self, round_sum: RoundSum, parts: Participation) -> None:
        ledger, (is_best, _, skipped_rounds) = self._ledger, self._compare_versions(round_sum)
        model = ledger.model
        if is_best:
            is_disputable = (parts.is_absent & self._workers["is_member"]).any()
            earlier = model.best_indexes[:1] if is_disputable else model.best_indexes[:-1]
            best_indexes = (*earlier, self._plan_parent_checkpoint())
            ledger.model = stopping.replace_best_versions(model, best_indexes)
        elif skipped_rounds:
            position = model.position + skipped_rounds
            model = replace(
                model, position=position, max_position=max(position, model.max_position)
            )
            claim = self._create_claim(parts.is_contributing)._replace(model=model)
            if not claim.count_extension_rounds():
                ledger.model = model
                ledger.round += skipped_rounds
                ledger.skipped_rounds += skipped_rounds

    def _take_step(self, round_sum: RoundSum, parts: Participation) -> None:
        ledger, position = self._ledger, self._ledger.model.position
        if parts.is_absent.any():
            participation.record_absences(
                self._workers, parts.is_absent, ledger.round, self._settings
            )
        ledger.round += 1
        ledger.model_number += 1
        ledger.model, owner_factors = record_step(
            ledger.model, self._workers, parts, round_sum, ledger.round, self._settings
        )
        self._update = StepUpdate(position, owner_factors)

    def _select_result(self, round_sum: RoundSum, parts: Participation) -> None:
        """Compare the model with one of the best versions. It is the result once none is left."""
        ledger, is_worse = self._ledger, self._compare_versions(round_sum).is_worse
        accounts, best_indexes = ledger.model.copy_accounts(), ledger.model.best_indexes
        accounts["absent_count"] *= parts.is_absent
        ledger.model = replace(ledger.model, account_bytes=accounts.tobytes())
        if is_worse:
            if not (best := self._snapshots[best_indexes[-1]]).certified:
                return
            self._load_checkpoint(best, stopping.select_version(ledger.model, best.model))
            ledger.restore_indexes = ()
        ledger.model = stopping.replace_best_versions(ledger.model, best_indexes[:-1])
        ledger.has_result = not (is_worse or ledger.model.best_indexes)

    def _plan_checkpoints(self) -> None:
        ledger, snapshots = self._ledger, self._snapshots
        if ledger.has_result:
            is_due = not self._parent.has_result
        else:
            is_due = retention.is_checkpoint_due(snapshots.values(), ledger.stripe_count)
        if is_due:
            snapshots[self._index] = Snapshot(self._index, ledger.round, ledger.model)
            ledger.periodic_index, ledger.stripe_count, ledger.departure_count = self._index, 0, 0
        base_index = retention.find_base_index(snapshots.values())
        # No worker can compute a checkpoint from before its log.
        usable = {i for i, item in snapshots.items() if item.certified or i >= base_index}
        ledger.restore_indexes = tuple(i for i in ledger.restore_indexes if i in usable)
        if not usable.issuperset(ledger.model.best_indexes):
            best_indexes = tuple(i for i in ledger.model.best_indexes if i in usable)
            ledger.model = stopping.replace_best_versions(ledger.model, best_indexes)
        ledger.restored_indexes = {
            i: j for i, j in ledger.restored_indexes.items() if i > base_index
        }
        pinned = [
            ledger.periodic_index,
            *ledger.model.best_indexes,
            *ledger.restored_indexes.values(),
        ]
        for index in ledger.restore_indexes:
            pinned += [index, *snapshots[index].model.best_indexes]
        ledger.snapshots = retention.select_snapshots(snapshots.values(), pinned, ledger.round)
