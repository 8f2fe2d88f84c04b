"""Why a connection failed. Each message is written for the operator."""

from gradmesh.errors import GradmeshError


class LinkError(GradmeshError):
    """A connection could not be made, or ended."""


class RefusedError(LinkError):
    """The handshake failed for a reason that a retry does not remove."""


def describe_failure(peer: int, address: tuple[str, int], reason: LinkError | str) -> str:
    return f"Worker {peer} at {address[0]}:{address[1]}: {reason}"
