"""The driver of a worker that shares its process with the user's program."""

import logging
import os
import socket
import weakref
from collections.abc import Callable
from contextlib import suppress

from gradmesh.worker.components import WorkerComponents
from gradmesh.worker.driver import WorkerDriver


class LoopDriver(WorkerDriver):
    """`release_learner` ends a call that waits for the loop, once the worker has ended."""

    def __init__(
        self,
        components: WorkerComponents,
        release_learner: Callable[[], None],
        has_loop_ended: Callable[[], bool],
    ) -> None:
        super().__init__(components)
        self._has_loop_ended = has_loop_ended
        self._outcome.add_done_callback(lambda _: release_learner())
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

    def handle_link_failure(self, peer: int, reason: str) -> None:
        # Events reach stderr only if the program configures logging, and this wait never ends.
        if "model layout differs" in reason and not self._has_reported_mismatch:
            self._has_reported_mismatch = True
            logging.getLogger(__name__).warning("%s", reason)
        super().handle_link_failure(peer, reason)

    def _poll_core(self) -> None:
        node = self._node
        if self._has_loop_ended() and not (node.is_finished or node.is_stopping):
            logging.getLogger(__name__).warning(
                "the job was extended after the training loop had ended, so the module does not "
                "hold the final model; run the program again to continue"
            )
            node.request_stop()
        super()._poll_core()


_listening_ports: weakref.WeakKeyDictionary[LoopDriver, int] = weakref.WeakKeyDictionary()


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
