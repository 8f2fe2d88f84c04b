"""Why a connection failed. Each message is written for the operator."""

from gradmesh.errors import GradmeshError


class LinkError(GradmeshError):
    """A connection could not be made, or ended."""


class LinkTimeoutError(LinkError):
    """The peer has neither answered nor refused the connection within the timeout."""


class ProxyError(LinkTimeoutError):
    """The proxy has opened no tunnel. As after a timeout, the peer may be running."""


class TlsError(LinkError):
    """`certificate_pem` is that of a listener, if the local handshake failed after its arrival."""

    def __init__(self, reason: str, certificate_pem: bytes | None = None) -> None:
        super().__init__(reason)
        self.certificate_pem = certificate_pem


class RefusedError(LinkError):
    """The handshake failed for a reason that a retry does not remove."""


class UnexpectedPeerError(RefusedError):
    """Another kit of the job has answered. `index` is None for the operator's."""

    def __init__(self, message: str, index: int | None = None) -> None:
        super().__init__(message)
        self.index = index


def describe_failure(peer: int, address: tuple[str, int], reason: LinkError | str) -> str:
    return f"Worker {peer} at {address[0]}:{address[1]}: {reason}"
