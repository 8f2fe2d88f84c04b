"""History files of format 1."""

from typing import Any, Literal

import msgspec
from msgspec import Struct


class _Sample(Struct, array_like=True):
    round: int
    time: float
    observation_count: int
    site_losses: dict[str, float]
    disagreement: float | None
    verdict: str
    unreachable_count: int
    limited_count: int
    quarantined_count: int


class _History(Struct):
    format_version: Literal[1]
    job_id: str
    status: dict[str, Any]
    samples: list[_Sample]
    participation: dict[int, float]


def convert_history(data: bytes) -> bytes:
    """Return `data` itself unless it has format 1. A quarantined worker counts as underweighted."""
    try:
        history = msgspec.msgpack.decode(data, type=_History)
    except msgspec.DecodeError:
        return data
    status = history.status | {"term": {"name": "0.0", "leader": 0}}
    for worker in (status, *status.get("members", ())):
        if worker.get("state") == "quarantined":
            worker["state"] = "training"
    rows = map(msgspec.structs.astuple, history.samples)
    fields = {"format_version": 2, "status": status, "samples": [r[:4] + r[5:] for r in rows]}
    return msgspec.msgpack.encode(msgspec.structs.asdict(history) | fields)
