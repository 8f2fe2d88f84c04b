"""What a conversion needs to know about its job."""

from dataclasses import dataclass
from typing import Any, Protocol

from gradmesh.job import Job
from gradmesh.protocol import Membership, ProtocolSettings


class JobManifest(Protocol):
    @property
    def job_id(self) -> str: ...

    @property
    def job(self) -> Job: ...

    @property
    def gossip_job(self) -> dict[str, Any] | None: ...


@dataclass(frozen=True)
class JobContext:
    """`membership` gets the amendments of an old log."""

    manifest: JobManifest
    settings: ProtocolSettings
    membership: Membership
