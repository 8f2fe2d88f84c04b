"""The sites and members that a job file describes. Messages do not name the file."""

import ipaddress
from collections import Counter
from collections.abc import Iterable
from typing import NoReturn
from urllib.parse import urlsplit

from msgspec.structs import replace

from gradmesh.config_file import suggest_name
from gradmesh.errors import InputError
from gradmesh.job import Job, SiteConfig
from gradmesh.protocol import MAX_WORKER_COUNT, Member, Membership, Site

DEFAULT_SITE_NAME = "default"


def create_topology(job: Job, worker_count: int) -> tuple[tuple[Site, ...], tuple[Member, ...]]:
    """Return the sites and the members, without addresses."""
    configs = job.sites or (SiteConfig(name=DEFAULT_SITE_NAME, workers=worker_count),)
    _check_worker_counts(job, configs, worker_count)
    names = [config.name for config in configs]
    sites = tuple(
        Site(config.name, tuple(names) if config.dials is None else config.dials)
        for config in configs
    )
    for index, site in enumerate(sites):
        if names.index(site.name) != index:
            raise InputError(f"sites[{index}].name: {site.name!r} is used twice; rename one site")
        if unknown_names := [name for name in site.dials if name not in names]:
            remedy = suggest_name(unknown_names[0], names)
            raise InputError(
                f"sites[{index}].dials: no site is named {unknown_names[0]!r}; {remedy}"
            )
    dialed_names = {name for site in sites for name in site.dials}
    member_sites = [config.name for config in configs for _ in range(config.workers)]
    return sites, tuple(
        Member(index, name, name in dialed_names and index not in job.network.outbound_only)
        for index, name in enumerate(member_sites)
    )


def create_fixed_membership(sites: Iterable[Site], members: Iterable[Member]) -> Membership:
    return Membership(sites, members, _refuse_amendment)


def check_connectivity(membership: Membership) -> None:
    if names := membership.find_disconnected_sites():
        raise InputError(
            f"workers of the sites {names} have no dial path to a worker that all others can "
            "reach; add site names to sites.dials, or remove indexes from network.outbound_only"
        )


def assign_addresses(job: Job, members: tuple[Member, ...]) -> tuple[Member, ...]:
    """Give each dialable member the next address of its site."""
    if not job.sites:
        raise InputError(
            "sites is missing; add a [[sites]] table with name, workers, and "
            'addresses = ["host:port", ...], one for each worker that accepts connections'
        )
    addresses: dict[int, str] = {}
    for site_index, site in enumerate(job.sites):
        indexes = [m.index for m in members if m.site == site.name and m.is_dialable]
        if len(indexes) != len(site.addresses):
            raise InputError(
                f"sites[{site_index}].addresses has {len(site.addresses)} entries, but "
                f"{len(indexes)} workers of {site.name!r} accept connections: {indexes}; "
                'give one "host:port" for each of them'
            )
        addresses.update(zip(indexes, site.addresses, strict=True))
    counts = Counter(parse_address(address, "sites.addresses") for address in addresses.values())
    for (host, port), count in counts.items():
        if count > 1:
            raise InputError(f"sites.addresses: {host}:{port} is used {count} times; change a port")
    return tuple(replace(member, address=addresses.get(member.index)) for member in members)


def parse_address(address: str, key: str = "address") -> tuple[str, int]:
    """Split "host:port". An error calls it `key`."""
    try:
        parts = urlsplit(f"//{address}")
        if parts.hostname and parts.port and parts.netloc == address and parts.username is None:
            # Name resolution raises UnicodeError for an empty or overlong label.
            parts.hostname.encode("idna")
            return parts.hostname, parts.port
    except ValueError:
        pass
    raise InputError(
        f'{key}: {address!r} is invalid; write "host:port" or "[IPv6]:port", with a port from '
        "1 to 65535"
    )


def parse_metrics_address(address: str) -> tuple[str, int]:
    """Split "host:port". A port alone is on loopback, because scrapes are not authenticated."""
    return parse_address(f"127.0.0.1:{address}" if address.isdigit() else address, "--metrics")


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_single_machine(members: Iterable[Member]) -> bool:
    """Return whether no member has an address that a worker on another machine could dial."""
    return all(is_loopback(parse_address(m.address)[0]) for m in members if m.address)


def _check_worker_counts(job: Job, configs: tuple[SiteConfig, ...], worker_count: int) -> None:
    if worker_count > MAX_WORKER_COUNT:
        raise InputError(
            f"data.shards matches {worker_count} shards, and the limit is {MAX_WORKER_COUNT} "
            "workers; group the files into one directory for each worker"
        )
    if (total := sum(config.workers for config in configs)) != worker_count:
        raise InputError(
            f"sites.workers add up to {total}, but there are {worker_count} shards; "
            "correct sites.workers or data.shards"
        )
    if unknown_indexes := [index for index in job.network.outbound_only if index >= worker_count]:
        raise InputError(
            f"network.outbound_only names the workers {unknown_indexes}; "
            f"use indexes from 0 to {worker_count - 1}"
        )


def _refuse_amendment(_: bytes) -> NoReturn:
    raise ValueError("a job without an authority has no amendments")
