"""The driver of a worker that shares its process with the user's program."""

import logging
import os
import socket
import threading
import weakref
from contextlib import suppress

from gradmesh.protocol import WorkerCore
from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.driver import WorkerDriver


class LoopDriver(WorkerDriver):
    """`has_current_version` is set once the worker has caught up with its peers, or has ended."""

    # `LoopOptimizer.compute_step` may wait for the loop.
    max_inline_step_seconds = -1.0

    def __init__(self, components: WorkerComponents) -> None:
        super().__init__(components)
        self.has_current_version = threading.Event()
        self._has_reported_mismatch = False
        member = components.membership.members.get(components.index)
        if (
            member
            and member.is_dialable
            and (address := components.host.get_listen_address(member))
        ):
            _listening_ports[self] = address[1]
            # After a stop request, the port stays open until the state directory is released.
            components.exit_stack.callback(_listening_ports.pop, self, None)
        self._outcome.add_done_callback(lambda _: self.has_current_version.set())

    def handle_link_failure(self, peer: int, reason: str) -> None:
        # Events reach stderr only if the program configures logging, and this wait never ends.
        if "model layout differs" in reason and not self._has_reported_mismatch:
            self._has_reported_mismatch = True
            logging.getLogger(__name__).warning("%s", reason)
        super().handle_link_failure(peer, reason)

    def _poll_core(self) -> None:
        super()._poll_core()
        if not self.has_current_version.is_set() and _has_current_version(self._core):
            self.has_current_version.set()


_listening_ports: weakref.WeakKeyDictionary[LoopDriver, int] = weakref.WeakKeyDictionary()


def _has_current_version(core: WorkerCore) -> bool:
    """Admission proves it, but takes two versions, which may need this worker's gradient."""
    if core.reported_round is not None:
        return True
    control, version = core.control, core.relay.version
    has_quorum = core.root and control.election.roster.is_quorum(control.router.subtree_mask)
    # A planned parent is selected before it has answered.
    parent = control.router.pull.parent
    if not (has_quorum or (parent and parent.state.term == control.election.term)):
        return False
    if any(link.version_id > version.id for link in control.links.recent_links):
        return False
    # The leader may still be fetching the version, unless every holder of it has crashed.
    return version.header.progress.round >= core.committer.durable.round or bool(
        control.wait_reason
    )


def _close_inherited_sockets() -> None:
    """A loader's subprocess can outlive a killed program, and must not keep the worker's port."""
    if not (ports := set(_listening_ports.values())):
        return
    _listening_ports.clear()
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    for descriptor in map(int, os.listdir("/dev/fd")):
        if _get_local_port(descriptor) in ports:
            # The number stays in use, because inherited objects may still close it.
            os.dup2(null_descriptor, descriptor, inheritable=False)
    os.close(null_descriptor)


def _get_local_port(descriptor: int) -> int | None:
    with suppress(OSError):
        connection = socket.socket(fileno=descriptor)
        try:
            if connection.family in (socket.AF_INET, socket.AF_INET6):
                return int(connection.getsockname()[1])
        finally:
            connection.detach()
    return None


os.register_at_fork(after_in_child=_close_inherited_sockets)
