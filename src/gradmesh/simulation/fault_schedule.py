"""Which faults are in force. The simulator and the launcher share this logic."""

import random
from collections.abc import Iterable, Iterator
from typing import TypeVar

from gradmesh.errors import InputError
from gradmesh.protocol import Member
from gradmesh.simulation.faults import (
    Attack,
    DiskFault,
    DiskFull,
    DiskRollback,
    FaultPlan,
    Kill,
    LinkFault,
    OmittedShare,
    Partition,
    Pause,
    Slow,
    Stall,
    WorkerFault,
)

FaultType = TypeVar("FaultType", bound=WorkerFault)
LinkFaultType = TypeVar("LinkFaultType", bound=LinkFault)

_MAX_REORDER_SECONDS = 0.05


class FaultSchedule:
    """A fault plan, resolved against the members of a job.

    Attributes:
        attacker_indexes: The workers that run changed code at any time.
        injected_faults: The faults that are in force in addition to the plan's.
        progress: The fraction of the run that has passed. It is negative before training starts.
    """

    def __init__(self, plan: FaultPlan, members: Iterable[Member]) -> None:
        self.plan = plan
        members = list(members)
        self._targets = [(fault, _resolve_workers(fault, members)) for fault in plan.faults]
        self.attacker_indexes = frozenset(index for _, index in self.iterate_targets(Attack))
        self.honest_indexes = sorted({m.index for m in members} - self.attacker_indexes)
        if not self.honest_indexes:
            raise InputError("the attacks affect every worker; leave at least one honest worker")
        windows = [plan.messages, *plan.faults]
        boundaries = {window.start for window in windows}
        boundaries.update(window.end for window in windows if window.end is not None)
        boundaries.update(fault.backup for fault in plan.faults if isinstance(fault, DiskRollback))
        self._boundaries = sorted(boundaries)
        self._active: list[tuple[WorkerFault, frozenset[int]]] = []
        self.injected_faults: list[WorkerFault] = []
        self.progress = -1.0

    @property
    def next_boundary(self) -> float | None:
        """The next progress at which a fault starts or ends."""
        return next((value for value in self._boundaries if value > self.progress), None)

    def advance(self, progress: float) -> Iterator[float]:
        """Move to `progress`, and stop at each boundary so that no short fault is skipped."""
        while (boundary := self.next_boundary) is not None and boundary <= progress:
            self.progress = boundary
            self.update_active_faults()
            yield boundary

    def update_active_faults(self) -> None:
        """Follow a change of `progress` or `injected_faults`."""
        self._active = [pair for pair in self._targets if pair[0].is_active(self.progress)]
        self._active += [(fault, frozenset(fault.workers)) for fault in self.injected_faults]

    def iterate_targets(self, fault_type: type[FaultType]) -> Iterator[tuple[FaultType, int]]:
        """Yield each fault of a type, whether active or not, with each worker that it affects."""
        for fault, workers in self._targets:
            if isinstance(fault, fault_type):
                yield from ((fault, index) for index in sorted(workers))

    def list_active_faults(self) -> list[WorkerFault]:
        return [fault for fault, _ in self._active]

    def iterate_active(self, fault_type: type[FaultType], index: int) -> Iterator[FaultType]:
        for fault, workers in self._active:
            if isinstance(fault, fault_type) and index in workers:
                yield fault

    def find_active(self, fault_type: type[FaultType], index: int) -> FaultType | None:
        return next(self.iterate_active(fault_type, index), None)

    def is_attacker(self, index: int) -> bool:
        return index in self.attacker_indexes

    def is_held_down(self, index: int) -> bool:
        """Return whether a fault keeps the worker from restarting."""
        return any(
            isinstance(fault, Kill) or (isinstance(fault, DiskFault) and fault.end is not None)
            for fault, workers in self._active
            if index in workers
        )

    def is_lost(self, index: int) -> bool:
        """Return whether a fault of the plan keeps the worker from voting, and never ends."""
        return any(
            isinstance(fault, Kill | Pause | LinkFault | Stall | DiskFull)
            for fault, workers in self._targets
            if index in workers and fault.end is None and fault.is_active(self.progress)
        )

    def is_stalled(self, index: int, operation: str) -> bool:
        return any(
            isinstance(fault, Stall) and fault.operation == operation and index in workers
            for fault, workers in self._active
        )

    def get_speed(self, index: int) -> float:
        fault = self.find_active(Slow, index)
        return fault.speed if fault else 1.0

    def is_blocked(self, sender: int, receiver: int) -> bool:
        return self.find_link_fault(Partition, sender, receiver) is not None

    def find_link_fault(
        self, fault_type: type[LinkFaultType], source: int, target: int
    ) -> LinkFaultType | None:
        for fault, workers in self._active:
            if isinstance(fault, fault_type) and (source in workers) != (target in workers):
                peer, direction = (target, "outbound") if source in workers else (source, "inbound")
                is_peer_affected = fault.peers is None or peer in fault.peers
                if is_peer_affected and fault.direction in ("both", direction):
                    return fault
        return None

    def sample_delays(self, sender: int, receiver: int, rng: random.Random) -> list[float]:
        """Return the extra delay in seconds of each copy of a message that gets through."""
        if self.is_blocked(sender, receiver):
            return []
        faults = self.plan.messages
        if not faults.is_active(self.progress):
            return [0.0]
        if rng.random() < faults.loss_rate:
            return []
        return [
            rng.uniform(0, _MAX_REORDER_SECONDS) if rng.random() < faults.reorder_rate else 0.0
            for _ in range(2 if rng.random() < faults.duplicate_rate else 1)
        ]

    def sample_cut(self, rng: random.Random) -> bool:
        """Return whether the connection breaks in the middle of the next message."""
        faults = self.plan.messages
        return faults.is_active(self.progress) and rng.random() < faults.cut_rate


def _resolve_workers(fault: WorkerFault, members: list[Member]) -> frozenset[int]:
    indexes, sites = {member.index for member in members}, {member.site for member in members}
    peers = fault.peers or () if isinstance(fault, LinkFault | OmittedShare) else ()
    if unknown_indexes := sorted({*fault.workers, *peers} - indexes):
        raise InputError(
            f"the {fault.kind} fault names the workers {unknown_indexes}, but the job has workers "
            f"0 to {max(indexes)}"
        )
    if unknown_sites := sorted(set(fault.sites) - sites):
        raise InputError(
            f"the {fault.kind} fault names the sites {unknown_sites}, "
            f"but the job has {sorted(sites)}"
        )
    if not fault.workers and not fault.sites:
        raise InputError(f"the {fault.kind} fault affects no worker; set `workers` or `sites`")
    return frozenset(fault.workers).union(m.index for m in members if m.site in fault.sites)
