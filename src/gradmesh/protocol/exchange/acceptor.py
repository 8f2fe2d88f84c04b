"""Verifies the pushes of one term off the event loop, and passes the valid ones to the inbox."""

import dataclasses
from collections.abc import Callable
from functools import cached_property, partial
from random import Random

import numpy as np
from msgspec.structs import replace

from gradmesh.protocol.actions import Compute, Log
from gradmesh.protocol.exchange.acceptance import (
    SAMPLE_SIZE,
    check_push,
    create_sampler,
    verify_entries,
    verify_inputs,
    verify_push,
)
from gradmesh.protocol.exchange.aggregator import Inbox, is_recent_version
from gradmesh.protocol.exchange.retention import detach_pushes
from gradmesh.protocol.exchange.spot_checks import (
    CheckHistory,
    InputBatch,
    InputRequest,
    ReceivedPush,
    SpotCheck,
)
from gradmesh.protocol.exchange.summing import compute_sum
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.transcripts import has_sender_signature
from gradmesh.protocol.exchange.versions import Version, VersionId
from gradmesh.protocol.membership.roster import Roster
from gradmesh.protocol.settings import ProtocolSettings
from gradmesh.protocol.signatures import Signer

_MAX_VERSION_COUNT = 8
_MAX_MEDIAN_RATIO = 2


class Acceptor:
    """An invalid push proves that its sender is faulty, so the sender's later ones are ignored.

    Args:
        send_request: Acknowledges a child's sum, with the request that the child must answer.
    """

    def __init__(
        self,
        term: int,
        inbox: Inbox,
        roster: Roster,
        settings: ProtocolSettings,
        signer: Signer,
        history: CheckHistory,
        send_request: Callable[[int, InputRequest | None], None],
        log: Callable[[Log], None],
    ) -> None:
        self._term = term
        self._inbox = inbox
        self._roster = roster
        self._settings = settings
        self._signer = signer
        self._history = history
        self._send_request = send_request
        self._log = log
        self._versions: dict[VersionId | None, Version] = {}
        # By sender: a sum that waits for its version or for a check, and the next push to verify.
        self._deferred_sums: dict[int, Push] = {}
        self._pending: dict[int, ReceivedPush] = {}
        self._pending_checks: list[tuple[int, ReceivedPush]] = []
        self._spot_checks: dict[int, SpotCheck] = {}
        self._listed_indexes: dict[int, set[int]] = {}
        self._faulty_senders: set[int] = set()
        self._is_verifying = False
        # A handover can end a term before an honest aggregator has answered a recent request.
        is_handover = inbox.version.header.next_term is not None
        history.start_term(lambda old_id: is_handover and is_recent_version(old_id, inbox.version))
        self.add_version(inbox.version)

    def add_version(self, version: Version) -> None:
        """A late sum is recomputed at its own version, for which the model's size suffices."""
        state = dataclasses.replace(
            version.state, model=np.broadcast_to(0.0, len(version.state.model))
        )
        self._versions[version.id] = dataclasses.replace(
            version, state=state, best=None, delta=None
        )
        if len(self._versions) > _MAX_VERSION_COUNT:
            del self._versions[next(iter(self._versions))]
        for sender, push in list(self._deferred_sums.items()):
            self._queue_push(push, sender)

    def receive_push(self, push: Push, sender: int, now: float) -> None:
        check_push(push, sender, self._inbox.index, self._roster, self._inbox.version)
        (push,) = self._detach_pushes((push,))
        if not self._roster.is_defended:
            self._inbox.add_push(push, now)
        elif sender in self._faulty_senders:
            self._inbox.refuse_push(push)
        else:
            self._queue_push(push, sender)

    def receive_inputs(self, batch: InputBatch, sender: int) -> None:
        check = self._spot_checks.get(sender)
        batch = replace(batch, pushes=self._detach_pushes(batch.pushes))
        if check and (received := check.add_inputs(batch)):
            self._pending_checks.append((sender, received))
            self._history.record_answer(sender)
            if received.is_held:
                self._pending[sender] = received._replace(inputs=())
            if push := self._deferred_sums.get(sender):
                self._queue_push(push, sender)
        self._send_request(sender, check.request if check else None)

    def poll(self) -> Compute[dict[int, ValueError]] | None:
        if self._is_verifying or not (self._pending or self._pending_checks):
            return None
        pushes, checks = self._pending, self._pending_checks
        self._pending, self._pending_checks, self._is_verifying = {}, [], True
        run = partial(self._find_errors, [*checks, *pushes.items()])
        return Compute("vectors", run, partial(self._finish_verification, pushes))

    @cached_property
    def _sampler(self) -> Random:
        return create_sampler(self._signer, self._term)

    def _detach_pushes(self, pushes: tuple[Push, ...]) -> tuple[Push, ...]:
        return detach_pushes(pushes, self._settings, len(self._inbox.version.state.model))

    def _queue_push(self, push: Push, sender: int) -> None:
        self._deferred_sums.pop(sender, None)
        if len(push.entries) == 1 or not push.share:
            self._pending[sender] = ReceivedPush(push, self._inbox.version)
            return
        check = self._spot_checks.setdefault(sender, SpotCheck(self._sampler))
        version, needs_check = self._versions.get(push.clip_version), self._needs_check(push, check)
        if not version or check.is_overdue or (needs_check and check.request):
            self._deferred_sums[sender] = push
        elif needs_check:
            check.hold_sum(ReceivedPush(push, version))
        else:
            self._pending[sender] = ReceivedPush(push, version)
            check.count_sum(self._pending[sender])
        if check.selected_id and (check.is_overdue or needs_check):
            self._history.overdue_ids[sender] = check.selected_id
        if self._history.held_counts[sender]:
            self._inbox.refuse_push(push)
        self._send_request(sender, check.request)

    def _needs_check(self, push: Push, check: SpotCheck) -> bool:
        """Return whether `push` must pass a check before it counts.

        A sum sets its own radius in a round whose other inputs have at most `2f` workers with
        rows. So its medians must be near those that a check has confirmed.
        """
        if self._history.held_counts[push.entries[0].index]:
            return True
        roster, job_medians = self._roster, self._inbox.version.medians
        indexes = {index for index, has_rows in roster.membership.has_rows.items() if not has_rows}
        indexes.update(entry.index for entry in push.entries)
        if len(indexes) + 2 * roster.attacker_count < roster.complaint_count:
            return False
        if (length := check.checked_length) is None:
            length = job_medians.compute_length() if job_medians else 0.0
        return not push.medians or push.medians.compute_length() > _MAX_MEDIAN_RATIO * length

    def _find_errors(self, batch: list[tuple[int, ReceivedPush]]) -> dict[int, ValueError]:
        errors = {}
        for sender, (push, version, inputs, _) in batch:
            try:
                verify_push(push, self._roster, version, self._signer)
                self._verify_signatures(push)
                if inputs:
                    self._verify_sum(push, version, inputs)
            except ValueError as error:
                errors[sender] = error
        return errors

    def _verify_signatures(self, push: Push) -> None:
        """An aggregator must verify all entries, because its parent holds it liable for each."""
        if not has_sender_signature(self._signer, push):
            raise ValueError("a push has no valid signature")
        if self._inbox.index != self._roster.get_leader(self._term):
            verify_entries(push.entries, self._signer)
            return
        own, *others = push.entries
        listed_indexes = self._listed_indexes.get(own.index, ())
        sample = self._sampler.sample(others, min(len(others), SAMPLE_SIZE))
        verify_entries(sample + [e for e in others if e.index not in listed_indexes], self._signer)

    def _verify_sum(self, push: Push, version: Version, inputs: tuple[Push, ...]) -> None:
        if not all(has_sender_signature(self._signer, item) for item in inputs[1:]):
            raise ValueError("an input of its sum has no valid signature")
        sender = push.entries[0].index
        verify_inputs(inputs, sender, self._term, self._roster, version, self._signer)
        expected = compute_sum(inputs, version, self._roster, self._settings)
        expected = replace(expected, held_seconds=push.held_seconds, signature=push.signature)
        if not has_sender_signature(self._signer, expected):
            raise ValueError("a sum is not the clipped sum of its inputs")

    def _finish_verification(
        self, batch: dict[int, ReceivedPush], errors: dict[int, ValueError], now: float
    ) -> None:
        self._is_verifying = False
        for sender in errors.keys() - self._faulty_senders:
            self._faulty_senders.add(sender)
            self._history.record_failure(sender)
            self._inbox.remove_child(sender)
            self._spot_checks.pop(sender, None)
            self._deferred_sums.pop(sender, None)
            self._log(Log("invalid_message", f"worker {sender}: {errors[sender]}", is_warning=True))
        for sender, (push, *_) in batch.items():
            if sender not in self._faulty_senders:
                self._listed_indexes[sender] = {entry.index for entry in push.entries}
                self._inbox.add_push(push, now)
