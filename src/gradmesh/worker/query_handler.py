"""The worker's side of the control queries in `queries.py`."""

from collections.abc import Callable
from typing import Any

import msgspec

from gradmesh.client.queries import RELEASE, Answer, Query, decode_query
from gradmesh.transport.certificates import Identity
from gradmesh.worker.endpoint_driver import EndpointDriver


def answer_query(
    driver: EndpointDriver[Any],
    identity: Identity,
    payload: bytes,
    durable_membership_version: int,
    get_trace: Callable[[], bytes] = bytes,
) -> bytes:
    """Return the encoded `Answer`. Its round counts as published."""
    query, recorder = _apply_query(driver, identity, payload), driver.components.history_recorder
    status = driver.get_status()
    answer = Answer(
        msgspec.structs.replace(status, members=()) if query.attachment else status,
        durable_membership_version,
        RELEASE,
        driver.certificate_watcher.expiry_time,
        history=recorder.create_history() if query.attachment == "history" else None,
        trace=get_trace() if query.attachment == "trace" else b"",
    )
    return msgspec.msgpack.encode(answer)


def _apply_query(driver: EndpointDriver[Any], identity: Identity, payload: bytes) -> Query:
    """Pass the amendments and the stop request to the core. A malformed query counts as empty."""
    query, components = Query(), driver.components
    try:
        query = decode_query(payload)
        driver.apply_amendments(query.signed_amendments)
        if query.is_stop_request and identity.index in (None, components.index):
            components.event_log.write_event("stop", f"requested by {identity}")
            driver.request_stop()
    except ValueError as error:
        components.event_log.write_peer_warning("invalid_query", -1, f"{identity}: {error}")
    return query
