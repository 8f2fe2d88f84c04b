"""The HTTP proxy that the environment selects for a host."""

import os
import re
from contextlib import suppress
from ipaddress import ip_address, ip_network
from typing import NamedTuple
from urllib.parse import unquote_to_bytes, urlsplit

from gradmesh.errors import InputError

# The option `--proxy` sets it, so that child processes inherit the value.
PROXY_VARIABLE = "GRADMESH_PROXY"


class Proxy(NamedTuple):
    """`credentials` are the user name and the password, if the URL has any."""

    address: tuple[str, int]
    credentials: tuple[bytes, bytes] | None


def parse_proxy(url: str, source_name: str) -> Proxy:
    """The error does not include `url`, which can have a password."""
    scheme, _, remainder = url.partition("://") if "://" in url else ("http", "", url)
    # `urlsplit` would end the authority at a "#", "?" or "/" in the password.
    user_info, has_credentials, authority = remainder.rpartition("@")
    name, _, password = map(unquote_to_bytes, map(os.fsencode, user_info.partition(":")))
    with suppress(ValueError):
        parts = urlsplit(f"//{authority}")
        if scheme.lower() == "http" and parts.hostname and parts.netloc == authority.rstrip("/"):
            credentials = (name, password) if has_credentials else None
            return Proxy((parts.hostname, parts.port or 80), credentials)
    raise InputError(f"{source_name} must have the form http://[USER:PASSWORD@]HOST[:PORT]")


def find_proxy(host: str, scheme: str = "https") -> Proxy | None:
    """Raise InputError if the proxy that applies to `host` has an invalid URL."""
    name = PROXY_VARIABLE if os.environ.get(PROXY_VARIABLE) else f"{scheme}_proxy"
    url, patterns = _read_variable(name), re.findall(r"[^,\s]+", _read_variable("no_proxy"))
    if not url or any(_is_match(host, pattern) for pattern in patterns):
        return None
    return parse_proxy(url, name)


def _read_variable(name: str) -> str:
    return os.environ.get(name, os.environ.get(name.upper(), ""))


def _is_match(host: str, pattern: str) -> bool:
    """As in curl, a pattern is "*", a domain with its subdomains, or an IP network."""
    with suppress(ValueError):
        return ip_address(host) in ip_network(pattern.strip("[]"), strict=False)
    return pattern == "*" or f".{host}".lower().endswith(f".{pattern.lstrip('*.')}".lower())
