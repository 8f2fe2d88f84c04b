"""The ledger after one more entry, and what that entry does to the model."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gradmesh.protocol.consensus.members import Amendment, Membership
from gradmesh.protocol.progress import churn, participation, retention, steering, stopping
from gradmesh.protocol.progress.accounts import ModelProgress, amend_accounts, record_step
from gradmesh.protocol.progress.balance import balance_factors
from gradmesh.protocol.progress.ledger import RATE_KEY, Ledger, RestoreUpdate, StepUpdate
from gradmesh.protocol.progress.participation import WORKER_TYPE, Participation, is_small_job
from gradmesh.protocol.progress.repairs import RepairPlanner
from gradmesh.protocol.progress.repayment import RepaymentPlanner
from gradmesh.protocol.progress.retention import Snapshot
from gradmesh.protocol.progress.schedule import compute_factor, is_last_part
from gradmesh.protocol.progress.tables import Flags, copy_table
from gradmesh.protocol.progress.version4.continuous_debts import (
    convert_continuous_debts,
    has_inexact_debts,
)
from gradmesh.protocol.wire.actions import Log
from gradmesh.protocol.wire.entries import Header, RoundSum
from gradmesh.protocol.wire.masks import encode_mask, pack_mask, unpack_mask
from gradmesh.protocol.wire.settings import Overrides, ProtocolSettings
from gradmesh.protocol.wire.vectors import STRIPE_BYTES

# Departures may cause this many checkpoints before the growth of the log allows further ones.
_MAX_DEPARTURE_CHECKPOINTS = 4
# While the contributors stay the same, the need for a repair changes slowly.
_REVIEW_INTERVAL_ROUNDS = 16
# A small job with overlap has a step without it at this interval, and checkpoints only there.
# No checkpoint has the previous model, so the restore of any other one is not exact.
_SYNCHRONOUS_INTERVAL_STEPS = 32


class Transition(NamedTuple):
    """Unless `update` is a step, the entry's sum is not applied, and advances no cursor."""

    ledger: Ledger
    update: StepUpdate | RestoreUpdate | None
    events: tuple[Log, ...]


def advance_ledger(
    ledger: Ledger, header: Header, settings: ProtocolSettings, membership: Membership
) -> Transition:
    builder = _TransitionBuilder(ledger, header, settings, membership)
    if header.round_sum and not ledger.has_result:
        builder.apply_sum(header.round_sum)
    return builder.create_transition()


def _is_aligned(model: ModelProgress) -> bool:
    return model.step_count % _SYNCHRONOUS_INTERVAL_STEPS == 0


class _TransitionBuilder:
    def __init__(
        self, parent: Ledger, header: Header, settings: ProtocolSettings, membership: Membership
    ) -> None:
        self._parent, self._index, self._initial_settings = parent, header.index, settings
        self._settings, self._membership = settings.apply_overrides(parent.overrides), membership
        self._ledger = replace(parent, contributors=b"")
        self._rate = parent.step_overrides.get(RATE_KEY, settings.learning_rate)
        self._workers = copy_table(parent.worker_bytes, WORKER_TYPE)
        self._snapshots = {item.index: item for item in parent.snapshots}
        self._update: StepUpdate | RestoreUpdate | None = None
        self._events: list[Log] = []
        self._has_slow_worker = False
        self._workers["voted_round"][unpack_mask(header.voters, len(self._workers))] = parent.round
        byte_count = header.round_sum.byte_count if header.round_sum else 0
        self._ledger.stripe_count += max(1, round(byte_count / STRIPE_BYTES))
        self._has_new_snapshots = bool(header.certified)
        retention.certify_snapshots(self._snapshots, header.certified)
        for version in range(parent.membership_version, header.membership_version):
            self._apply_amendment(membership.amendments[version], membership)

    def _apply_amendment(self, amendment: Amendment, membership: Membership) -> None:
        ledger, row_count = self._ledger, max(len(self._workers), amendment.member.index + 1)
        ledger.membership_version, self._has_new_snapshots = amendment.version, True
        self._workers = copy_table(self._workers.tobytes(), WORKER_TYPE, row_count)
        ratios = participation.compute_weight_ratios(self._workers, amendment, membership)
        participation.amend_workers(self._workers, amendment, membership)
        if amendment.action == "add" and not ledger.round:
            # The first step waits for it, as for the provisioned workers.
            ledger.required = encode_mask(pack_mask(self._workers["is_member"]))
        ledger.model = amend_accounts(ledger.model, amendment, row_count, ratios)
        for index, item in self._snapshots.items():
            model = amend_accounts(item.model, amendment, row_count, ratios)
            self._snapshots[index] = replace(item, model=model)
        if amendment.action in ("set", "finish"):
            self._change_settings(amendment)
        if amendment.objective_weights:
            # The totals have the former weights.
            self._invalidate_totals()
        if not steering.keeps_steps_repeatable(amendment):
            self._prevent_restores()
        if amendment.action != "restore":
            return
        snapshot = self._snapshots.get(amendment.checkpoint_index)
        is_final = ledger.has_result and self._parent.plan.is_final
        if snapshot and snapshot.certified and not is_final:
            ledger.has_result, ledger.earlier_rates = False, ()
            self._prevent_restores()
            self._restore_snapshot(
                snapshot, f"for the operator's restore of round {snapshot.round}"
            )
            if snapshot.model.max_position > self._settings.rounds:
                rounds = snapshot.model.max_position + self._settings.decay_rounds
                self._set_overrides(ledger.overrides | {steering.ROUNDS_KEY: rounds})
        else:
            ledger.failed_restore_version = amendment.version
            message = f"amendment {amendment.version} restores nothing: the job has finished, or "
            message += f"no longer retains checkpoint {amendment.checkpoint_index}"
            self._events.append(Log("restore_failed", message, is_warning=True))

    def _prevent_restores(self) -> None:
        """No repair will discard the steps so far."""
        ledger, rates = self._ledger, self._ledger.earlier_rates
        ledger.restore_indexes, ledger.min_restore_index = (), self._index
        ledger.earlier_rates = tuple(item for item in rates if item.applies_to(ledger.model))

    def _change_settings(self, amendment: Amendment) -> None:
        ledger, previous, overrides = self._ledger, self._settings, self._ledger.overrides
        if RATE_KEY in amendment.overrides:
            ledger.earlier_rates = steering.record_earlier_rate(ledger)
            ledger.has_unused_rate = True
        self._set_overrides(steering.resolve_overrides(ledger, amendment, self._initial_settings))
        self._update_rate()
        is_repairable = ledger.is_strict and not (previous.is_continuous or ledger.has_result)
        if is_repairable and self._settings.learning_rate < previous.learning_rate:
            # The repayment of an absence was planned at the higher rate.
            planner = self._create_planner(self._workers["is_member"])
            indexes = planner.find_lost_restore_points(self._snapshots.values())
            ledger.restore_indexes = tuple(sorted(indexes.union(ledger.restore_indexes)))
        if ledger.has_result and self._settings.rounds > previous.rounds:
            ledger.has_result, ledger.earlier_rates = False, ()
            if previous.validation_rounds:
                ledger.model = stopping.replace_best_versions(
                    ledger.model, (ledger.periodic_index,)
                )
        # The totals have the former rate and batch size.
        self._invalidate_totals()
        changes = [f"{k} = {v}" for k, v in ledger.overrides.items() if overrides.get(k) != v]
        message = f"from round {ledger.round} on: {', '.join(changes) or 'no change'}"
        self._events.append(Log("settings", message))

    def _update_rate(self) -> None:
        """Follow the next step's peak rate, which a `set` or a repetition of steps changes."""
        ledger, previous_rate = self._ledger, self._rate
        self._rate = ledger.step_overrides.get(RATE_KEY, self._initial_settings.learning_rate)
        if (ratio := float(self._rate) / float(previous_rate)) == 1:
            return
        ledger.model = steering.scale_peak_rate(ledger.model, ratio)
        for index, item in self._snapshots.items():
            model = steering.scale_peak_rate(item.model, ratio)
            self._snapshots[index] = replace(item, model=model)
        self._has_new_snapshots = True
        self._invalidate_totals()

    def _set_overrides(self, overrides: Overrides) -> None:
        self._ledger.overrides = overrides
        self._settings = self._initial_settings.apply_overrides(overrides)

    def _record_sum(self, round_sum: RoundSum) -> Participation:
        ledger, settings = self._ledger, self._settings
        ledger.required = b""
        if not (round_sum.is_conserved or ledger.failed_index):
            ledger.failed_index = self._index
            message = f"the vector of entry {self._index} is not the sum of the workers' totals"
            self._events.append(Log("audit_alarm", message, is_warning=True))
        parts = participation.record_reports(self._workers, round_sum, ledger.round, settings)
        self._has_slow_worker = min(round_sum.step_counts.values(), default=2) < 2
        if round_sum.has_expired_rows:
            self._prevent_restores()
        return parts

    def apply_sum(self, round_sum: RoundSum) -> None:
        ledger, settings, parts = self._ledger, self._settings, self._record_sum(round_sum)
        needs_review = self._needs_review(round_sum)
        if needs_review and self._repair_absences(parts.is_contributing):
            ledger.expected_repair_rounds = 0
        elif ledger.model.position == settings.rounds:
            self._select_result(round_sum, parts)
        elif round_sum.weight:
            if settings.is_continuous or not churn.may_restore(ledger, self._workers, settings):
                # A restore needs all who have trained since its checkpoint.
                ledger.restore_indexes = ()
            elif round_sum.contributors != self._parent.contributors:
                self._plan_restore_point(parts.is_absent)
            is_validated = ledger.needs_validation and round_sum.validations
            skipped_rounds = self._validate_model(round_sum, parts) if is_validated else 0
            self._take_step(round_sum, parts)
            if skipped_rounds:
                self._skip_rounds(skipped_rounds, parts.is_contributing)
            if ledger.model.position == settings.rounds:
                self._plan_last_round(round_sum.compute_seconds)
            elif needs_review:
                is_live = churn.find_live_members(ledger, self._workers, settings)
                ledger.expected_repair_rounds = self._count_repair_rounds(is_live)

    def create_transition(self) -> Transition:
        self._update_rate()
        ledger, settings, workers = self._ledger, self._settings, self._workers
        position, is_running = ledger.model.position, not ledger.has_result
        initial_rate = self._initial_settings.learning_rate
        ledger.rate_position = steering.find_rate_position(ledger, initial_rate)
        if position < settings.rounds:
            ledger.has_unused_rate = ledger.rate_position >= settings.rounds
        ledger.expected_repair_rounds *= is_running
        ledger.remaining_rounds = settings.rounds - position + ledger.expected_repair_rounds
        ledger.needs_validation = is_running and stopping.is_validation_due(settings, position)
        is_synchronous = ledger.needs_validation
        if position < settings.rounds and is_last_part(settings, position):
            # A late total does harm in proportion to the steps that it has missed.
            lag = compute_factor(settings, position) * settings.max_total_age
            is_synchronous |= lag > 1 or is_small_job(workers)
        # A small job is reproducible until a worker is too slow even for one minibatch a round.
        max_age = settings.max_total_age
        if is_small_job(workers):
            max_age = self._has_slow_worker * max_age // 2
        # As in a new job, the first step has no overlap, so a restore of the start is exact.
        may_overlap = ledger.model.step_count > 0 and not ledger.needs_validation
        may_overlap &= not (self._aligns_checkpoints() and _is_aligned(ledger.model))
        ledger.has_overlap = settings.tracking.overlap and may_overlap
        ledger.max_total_age = (0 if is_synchronous else max_age) + ledger.has_overlap
        ledger.weight_factors = self._plan_weight_factors()
        ledger.worker_bytes = workers.tobytes()
        self._plan_checkpoints()
        return Transition(ledger, self._update, tuple(self._events))

    def _aligns_checkpoints(self) -> bool:
        """A large job is not reproducible anyway, and a continuous one makes no repair."""
        settings = self._settings
        return (
            settings.tracking.overlap and not settings.is_continuous and is_small_job(self._workers)
        )

    def _plan_weight_factors(self) -> dict[int, float]:
        ledger, settings, workers = self._ledger, self._settings, self._workers
        # The rules of version 4 counted a continuous job's debts in another unit.
        is_converted = settings.is_continuous and not ledger.model.memory_shares
        if is_converted or not np.count_nonzero(ledger.model.accounts["debt"]):
            return {}
        is_present = ledger.model.accounts["absent_count"] == 0
        planner = RepaymentPlanner(ledger, workers, is_present, settings)
        factors = planner.plan_factors()
        if not churn.has_lasting_churn(ledger, workers, settings):
            return planner.plan_reductions() | factors
        is_live = churn.find_live_members(ledger, workers, settings)
        progress = ledger.model.position / settings.rounds
        return balance_factors(factors, workers, is_live, is_present, progress)

    def _create_planner(self, is_present: Flags) -> RepairPlanner:
        return RepairPlanner(self._ledger, self._workers, is_present, self._settings)

    def _list_restore_points(self) -> list[Snapshot]:
        return [self._snapshots[index] for index in self._ledger.restore_indexes]

    def _needs_review(self, round_sum: RoundSum) -> bool:
        ledger = self._ledger
        if self._settings.is_continuous:
            return False
        return bool(np.count_nonzero(self._workers["missed_count"])) and (
            round_sum.contributors != self._parent.contributors
            or ledger.round % _REVIEW_INTERVAL_ROUNDS == 0
            or is_last_part(self._settings, ledger.model.position)
        )

    def _count_repair_rounds(self, is_present: Flags) -> int:
        return self._create_planner(is_present).plan_repair(self._snapshots).round_count

    def _plan_last_round(self, compute_seconds: float) -> None:
        """One more round, without a step, shows the last validation and who has returned."""
        ledger, timeout = self._ledger, self._settings.network.start_timeout_seconds
        absent_counts = ledger.model.accounts["absent_count"]
        may_return = self._workers["is_member"] & (absent_counts * compute_seconds < timeout)
        if not self._settings.is_continuous:
            ledger.expected_repair_rounds = self._count_repair_rounds(may_return)
        is_open = absent_counts[may_return].any() or ledger.expected_repair_rounds
        ledger.has_result = not (is_open or self._settings.validation_rounds)
        self._workers["backoff"] = 0
        # The result would name these, also if their return needs no repair.
        is_required = may_return & self._workers["is_expected"]
        is_required &= not churn.has_steady_churn(ledger, self._settings)
        # A restore needs the others too.
        if not ledger.expected_repair_rounds:
            is_required &= absent_counts > 0
        ledger.required = encode_mask(pack_mask(is_required))

    def _repair_absences(self, is_present: Flags) -> bool:
        """Return whether the round's sum is discarded."""
        ledger, planner = self._ledger, self._create_planner(is_present)
        count, snapshot, is_probe = planner.plan_repair(self._snapshots)
        reason = "to restore the workers' weights"
        if snapshot:
            # Otherwise the job takes no step until the checkpoint is certified.
            if snapshot.certified:
                ledger.earlier_rates = steering.record_earlier_rate(ledger)
                ledger.repair_rounds += self._restore_snapshot(snapshot, reason)
            return True
        if count:
            ledger.repair_rounds += count
            if is_probe:
                failed_count = churn.count_failed_probes(ledger, self._workers, self._settings)
                ledger.probe_round, ledger.failed_probe_count = ledger.round, failed_count
            else:
                ledger.restore_indexes = ()
            ledger.model = replace(ledger.model, position=ledger.model.position - count)
            self._record_repeat(count, reason)
            # The totals have the rate of the former position.
            self._invalidate_totals()
        return count > 0

    def _restore_snapshot(self, snapshot: Snapshot, reason: str) -> int:
        ledger = self._ledger
        count = max(0, ledger.model.count_rounds_since(snapshot.model))
        ledger.restore_indexes = tuple(i for i in ledger.restore_indexes if i <= snapshot.index)
        self._load_checkpoint(snapshot, snapshot.model)
        self._record_repeat(count, reason)
        return count

    def _load_checkpoint(self, snapshot: Snapshot, model: ModelProgress) -> None:
        assert snapshot.certified
        ledger, self._update = self._ledger, RestoreUpdate(snapshot.certified)
        ledger.model = model
        retention.discard_branch(self._snapshots, snapshot)
        self._has_new_snapshots = True
        ledger.restored_indexes = ledger.restored_indexes | {self._index: snapshot.index}
        self._invalidate_totals()

    def _invalidate_totals(self) -> None:
        ledger = self._ledger
        ledger.restored_model_number = ledger.model_number = self._parent.model_number + 1

    def _record_repeat(self, count: int, reason: str) -> None:
        self._ledger.extension_rounds += count
        position = self._ledger.model.position
        message = f"the schedule went back by {count} rounds {reason}; its position is {position}"
        self._events.append(Log("repeat", message))

    def _plan_restore_point(self, is_absent: Flags) -> None:
        """Retain the models before the first and the two latest departures that may need one."""
        ledger, points, model = self._ledger, self._list_restore_points(), self._ledger.model
        absent_counts = model.accounts["absent_count"]
        is_departing = is_absent & (absent_counts == 0)
        planner = self._create_planner(self._workers["is_member"])
        needed = planner.select_restore_points(points, self._workers["is_expected"])
        step_counts = {item.model.step_count for item in needed}
        for start in set((model.step_count - absent_counts[is_absent]).tolist()):
            earlier = [item.model.step_count for item in points if item.model.step_count <= start]
            step_counts.update(earlier[-1:] if self._aligns_checkpoints() else [start])
        points = [item for item in points if item.model.step_count in step_counts]
        indexes = [item.index for item in points]
        is_due = bool(is_departing.any())
        if points:
            is_new = points[-1].model.step_count < model.step_count
            is_due = is_new and bool((planner.is_claimant & is_departing).any())
        if is_due and (aligned_index := self._find_aligned_checkpoint()) is not None:
            indexes = sorted({*indexes[:1], *indexes[-1:], aligned_index})
            self._has_new_snapshots = True
        elif is_due and ledger.departure_count < _MAX_DEPARTURE_CHECKPOINTS:
            ledger.departure_count += 1
            indexes = [*indexes[:1], *indexes[1:][-1:], self._plan_parent_checkpoint()]
        ledger.restore_indexes = tuple(indexes)

    def _find_aligned_checkpoint(self) -> int | None:
        """Return None if its restore may be impossible where that of the parent entry is not."""
        ledger, snapshots, accounts = self._ledger, self._snapshots, self._ledger.model.accounts
        is_limited = not ledger.is_strict or self._settings.max_repair_ratio is not None
        # A job that was large has no recent one.
        is_recent = _is_aligned(snapshots[ledger.periodic_index].model)
        if is_limited or not (is_recent and self._aligns_checkpoints()):
            return None
        has_left = (accounts["absent_count"] > 0) | ~self._workers["is_member"]
        indexes = (
            item.index
            for item in snapshots.values()
            if item.index >= ledger.min_restore_index
            and _is_aligned(item.model)
            and not item.is_discarded
            and (item.model.accounts["last_round"] == accounts["last_round"])[has_left].all()
        )
        return max(indexes, default=None)

    def _plan_parent_checkpoint(self) -> int:
        index, self._has_new_snapshots = self._index - 1, True
        self._snapshots.setdefault(index, Snapshot(index, self._parent.round, self._parent.model))
        return index

    def _compare_versions(self, round_sum: RoundSum) -> stopping.Comparison:
        ledger = self._ledger
        if not ledger.model.best_indexes:
            return stopping.Comparison(is_best=True)
        ledger.model = stopping.record_validations(ledger.model, round_sum.validations)
        best_position = self._snapshots[ledger.model.best_indexes[-1]].model.position
        membership = self._membership.copy_version(ledger.membership_version)
        return stopping.compare_versions(
            ledger.model, best_position, self._workers, self._settings, membership
        )

    def _validate_model(self, round_sum: RoundSum, parts: Participation) -> int:
        """Return the rounds that the job may skip."""
        is_best, is_worse, skipped_rounds, excess = self._compare_versions(round_sum)
        ledger, model = self._ledger, self._ledger.model
        if is_best or (not is_worse and self._has_repaid_best_version()):
            is_disputable = (parts.is_absent & self._workers["is_member"]).any()
            earlier = model.best_indexes[:1] if is_disputable else model.best_indexes[:-1]
            best_indexes = (*earlier, self._plan_parent_checkpoint())
            model = replace(model, validation_excess=excess)
            ledger.model = stopping.replace_best_versions(model, best_indexes)
            return 0
        return skipped_rounds

    def _skip_rounds(self, count: int, is_present: Flags) -> None:
        ledger, position = self._ledger, self._ledger.model.position + count
        max_position = max(position, ledger.model.max_position)
        model = replace(ledger.model, position=position, max_position=max_position)
        planner = RepairPlanner(
            replace(ledger, model=model), self._workers, is_present, self._settings
        )
        if planner.is_schedule_sufficient():
            ledger.model = model
            ledger.round += count
            ledger.complete_round += count
            self._workers["missed_round"] += count * (self._workers["missed_count"] > 0)
            ledger.skipped_rounds += count
            # The totals have the rate of the former position.
            self._invalidate_totals()

    def _has_repaid_best_version(self) -> bool:
        """Return whether the model lacks only some of the members that the best version lacks."""
        model = self._ledger.model
        debtors, best_debtors = (
            pack_mask(item.find_debtors() & self._workers["is_member"])
            for item in (model, self._snapshots[model.best_indexes[-1]].model)
        )
        return debtors != best_debtors == debtors | best_debtors

    def _take_step(self, round_sum: RoundSum, parts: Participation) -> None:
        ledger, workers, settings = self._ledger, self._workers, self._settings
        absent_shards: tuple[int, ...] = ()
        if np.count_nonzero(parts.is_absent):
            is_absent = parts.is_absent & workers["is_member"]
            absent_shards = tuple(workers["shard_index"][is_absent].tolist())
            participation.record_absences(workers, parts.is_absent, ledger.round, settings)
        factors = {int(workers["shard_index"][i]): x for i, x in round_sum.weight_factors.items()}
        overrides = ledger.step_overrides
        self._update = StepUpdate(ledger.model.position, absent_shards, overrides, factors)
        ledger.contributors = round_sum.contributors
        ledger.round += 1
        ledger.model_number += 1
        if settings.is_continuous and not ledger.model.memory_shares:
            initial, membership = self._initial_settings, self._membership
            ledger.model = convert_continuous_debts(ledger, workers, initial, membership)
            ledger.has_unverified_weights |= has_inexact_debts(ledger.model)
        model = record_step(
            ledger.model, workers, parts, round_sum, ledger.round, settings, ledger.weight_factors
        )
        if settings.is_continuous:
            model = steering.record_continuous_step(ledger.model, model, parts, round_sum, settings)
        ledger.model = model
        if not settings.is_continuous:
            churn.record_churn(ledger, workers, settings)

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
            is_due = retention.is_checkpoint_due(
                snapshots, ledger.periodic_index, ledger.stripe_count
            )
            if is_due and self._aligns_checkpoints():
                is_due = _is_aligned(ledger.model)
        if is_due:
            snapshots[self._index] = Snapshot(self._index, ledger.round, ledger.model)
            allowed_count = retention.count_allowed_checkpoints(snapshots, ledger.stripe_count)
            ledger.departure_count = max(0, ledger.departure_count - allowed_count)
            ledger.periodic_index, ledger.stripe_count = self._index, 0
        elif not self._has_new_snapshots:
            return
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
            *retention.list_erasing_indexes(
                snapshots.values(), ledger.model, self._workers["is_member"]
            ),
        ]
        for index in ledger.restore_indexes:
            pinned += [index, *snapshots[index].model.best_indexes]
        ledger.snapshots = retention.select_snapshots(snapshots.values(), pinned, ledger.round)
