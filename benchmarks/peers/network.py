"""Emulated sites: a private network namespace for each, joined by userspace links.

Each site's TUN device is read by a process that delays, paces or drops IP packets and writes them
to the destination's device. No namespace has a route to any other network. This needs root, or
`unshare --user --map-root-user`.
"""

import ctypes
import fcntl
import heapq
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

_CLONE_NEWNET = 0x40000000
_TUNSETIFF = 0x400454CA
_IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
_DEVICE_NAME = "site"
_MTU = 60_000
_SITE_OCTET_OFFSET = 18
_MAX_QUEUE_SECONDS = 0.1
# The default buffers are smaller than the bandwidth-delay product of the emulated links.
_TCP_BUFFER_SIZES = "4096 131072 33554432"

_libc = ctypes.CDLL(None, use_errno=True)


@dataclass(frozen=True)
class Link:
    """The properties of each direction between each pair of sites."""

    delay_seconds: float
    bits_per_second: float
    loss_rate: float = 0.0
    duplicate_rate: float = 0.0


def get_site_address(site: int) -> str:
    return f"10.200.{site}.1"


class Network:
    """Moves the calling process into new namespaces.

    Attributes:
        isolated_site: Its `value` is the site whose packets are dropped, or -1.
        local_pair: Two sites without a delay between them. Set it before forwarding.
        site_rates: The bits per second of each site's links, which may be lowered at any time.
        sent_bytes: The IP bytes that each site has sent to other sites.
        link_bytes: The same for each source and destination.
    """

    def __init__(self, site_count: int, link: Link) -> None:
        self.isolated_site = multiprocessing.RawValue("i", -1)
        self.sent_bytes = multiprocessing.RawArray("q", site_count)
        self.link_bytes = [multiprocessing.RawArray("q", site_count) for _ in range(site_count)]
        self.site_rates = multiprocessing.RawArray("d", [link.bits_per_second] * site_count)
        self.local_pair: set[int] = set()
        self._link = link
        os.environ["no_proxy"] = "*"
        self._namespaces: list[int] = []
        self._devices: list[int] = []
        for site in range(site_count):
            _check_result(_libc.unshare(_CLONE_NEWNET))
            self._namespaces.append(os.open("/proc/self/ns/net", os.O_RDONLY))
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            self._devices.append(_create_device(site))

    def enter_site(self, site: int) -> None:
        _check_result(_libc.setns(self._namespaces[site], _CLONE_NEWNET))

    def forward_packets(self, source: int) -> None:
        """Forward what `source` sends, until the process is killed."""
        link, device, generator = self._link, self._devices[source], random.Random(source)
        busy_until = [0.0] * len(self._devices)
        in_flight: list[tuple[float, int, bytes]] = []
        while True:
            timeout = max(0.0, in_flight[0][0] - time.monotonic()) if in_flight else None
            if select.select([device], [], [], timeout)[0]:
                packet, now = os.read(device, _MTU), time.monotonic()
                site = packet[_SITE_OCTET_OFFSET]
                is_routable = packet[0] >> 4 == 4 and site < len(self._devices)
                is_connected = is_routable and self.isolated_site.value not in (source, site)
                if is_connected and busy_until[site] - now < _MAX_QUEUE_SECONDS:
                    self.sent_bytes[source] += len(packet)
                    self.link_bytes[source][site] += len(packet)
                    start = max(now, busy_until[site])
                    rate = min(self.site_rates[source], self.site_rates[site])
                    busy_until[site] = start + 8 * len(packet) / rate
                    delay_seconds = link.delay_seconds * ({source, site} != self.local_pair)
                    delivery = busy_until[site] + delay_seconds, site, packet
                    draw = generator.random()
                    for _ in range((draw >= link.loss_rate) + (draw >= 1 - link.duplicate_rate)):
                        heapq.heappush(in_flight, delivery)
            while in_flight and in_flight[0][0] <= time.monotonic():
                _, site, packet = heapq.heappop(in_flight)
                os.write(self._devices[site], packet)


def _create_device(site: int) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", _DEVICE_NAME.encode(), _IFF_TUN_WITHOUT_PACKET_INFO)
    fcntl.ioctl(device, _TUNSETIFF, request)
    commands = (
        f"address add {get_site_address(site)}/16 dev {_DEVICE_NAME}\n"
        f"link set {_DEVICE_NAME} mtu {_MTU} txqueuelen 4096 up\n"
    )
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    for name in ("tcp_rmem", "tcp_wmem"):
        Path("/proc/sys/net/ipv4", name).write_text(_TCP_BUFFER_SIZES)
    return device


def _check_result(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), "cannot create or enter a network namespace; use root")
