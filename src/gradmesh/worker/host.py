"""How a worker finds its peers and shows its progress to the machine that it runs on."""

from gradmesh.protocol import Member
from gradmesh.provisioning.topology import is_loopback, parse_address
from gradmesh.transport.handshake import Address
from gradmesh.worker.load import Clock
from gradmesh.worker.publication import WorkerProgress

_ALL_INTERFACES = ""


class WorkerHost:
    """A machine of a deployment, where every worker has its address in the manifest.

    Attributes:
        metrics_address: Where the worker serves Prometheus metrics. None opens no listener.
        holds_port_until_exit: Whether the process ends with the worker.
    """

    metrics_address: Address | None = None
    holds_port_until_exit = False

    def __init__(
        self, listen_address: Address | None = None, metrics_address: Address | None = None
    ) -> None:
        self._listen_address = listen_address
        self.metrics_address = metrics_address

    def get_address(self, member: Member) -> Address | None:
        return None if member.address is None else parse_address(member.address)

    def get_listen_address(self, member: Member) -> Address | None:
        """Return where a dialable worker listens.

        The address that peers dial may belong to a NAT gateway, so only its port is bound, unless
        it is a loopback address.
        """
        address = self.get_address(member)
        if self._listen_address or address is None or is_loopback(address[0]):
            return self._listen_address or address
        return _ALL_INTERFACES, address[1]

    def create_clock(self, tick_seconds: float) -> Clock:
        return Clock()

    def wait_for_start(self) -> None:
        """The worker has loaded its state and its shard, and will now contact its peers."""

    def report_port(self, port: int) -> None:
        """The worker now listens on `port`."""

    def report_progress(self, progress: WorkerProgress | None, now: float) -> None:
        """Called after every commit and timer, with None until the worker has caught up."""
