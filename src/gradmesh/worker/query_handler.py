"""The control queries that commands send to a running worker, and its answers."""

import asyncio
from collections.abc import Iterable
from datetime import datetime
from importlib.metadata import version
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from gradmesh.decoding import create_checked_decoder
from gradmesh.monitoring.history import History
from gradmesh.protocol import Envelope, StripeRequest, WorkerStatus, compute_digest, sign_statement
from gradmesh.transport.certificates import Identity
from gradmesh.worker.endpoint_driver import EndpointDriver
from gradmesh.worker.relayed_queries import QueryRelay
from gradmesh.worker.signer import CertificateSigner

# Read at import, because an upgrade replaces the files under a running worker.
RELEASE = version("gradmesh")
NONCE_BYTES = 16
MAX_RELAYED_COUNT = 15


class Query(Struct, frozen=True):
    """Asks for the status, after applying the amendments that are new to the worker.

    A worker obeys `is_stop_request` only from the operator's kit and from its own. With an
    `attachment`, the answer omits the other members, because many workers are asked. It repeats
    `padding`, which tests a link with full-sized packets. The reply to `stripe` is no `Answer`, but
    that part of a checkpoint, or nothing. The reply to a `nonce` is a list of envelopes, with a
    `SignedAnswer` of this worker and of each of `relayed_indexes` that has answered it.
    """

    signed_amendments: tuple[bytes, ...] = ()
    is_stop_request: bool = False
    attachment: Literal["history", "amendments", "none"] | None = None
    padding: bytes = b""
    stripe: StripeRequest | None = None
    nonce: Annotated[bytes, Meta(max_length=NONCE_BYTES)] = b""
    relayed_indexes: Annotated[tuple[int, ...], Meta(max_length=MAX_RELAYED_COUNT)] = ()


class Answer(Struct, frozen=True):
    """`amendment_digests` and `signed_amendments` describe the worker's log."""

    status: WorkerStatus
    amendment_digests: bytes
    release: str
    certificate_expiry_time: datetime
    history: History | None = None
    signed_amendments: tuple[bytes, ...] = ()
    padding: bytes = b""
    signed_reports: tuple[Envelope, ...] = ()


class SignedAnswer(Struct, frozen=True):
    nonce: bytes
    answer: Answer


decode_query = create_checked_decoder(msgspec.msgpack.Decoder(Query))
decode_answer = create_checked_decoder(msgspec.msgpack.Decoder(Answer))


def compute_amendment_digests(signed_amendments: Iterable[bytes]) -> bytes:
    """Return their digests, concatenated."""
    return b"".join(map(compute_digest, signed_amendments))


def answer_query(
    driver: EndpointDriver, relay: QueryRelay, identity: Identity, payload: bytes
) -> bytes | asyncio.Future[bytes]:
    """Return the encoded `Answer`. Its round counts as published."""
    query, recorder = _apply_query(driver, identity, payload), driver.components.history_recorder
    if query.stripe:
        return driver.read_stripe(query.stripe)
    status, amendments = driver.get_status(), driver.components.node.durable_amendments
    reports = recorder.quality_board.envelopes.values()
    answer = Answer(
        msgspec.structs.replace(status, members=()) if query.attachment else status,
        compute_amendment_digests(amendments),
        RELEASE,
        driver.certificate_watcher.expiry_time,
        history=recorder.create_history() if query.attachment == "history" else None,
        signed_amendments=amendments if query.attachment == "amendments" else (),
        padding=query.padding,
        signed_reports=tuple(r for r in reports if not query.attachment or r.index == status.index),
    )
    if not query.nonce:
        return msgspec.msgpack.encode(answer)
    kit, membership = driver.components.kit, driver.components.membership
    signer = CertificateSigner(kit.manifest.job_id, kit.credentials, membership)
    envelope = sign_statement(signer, status.index, SignedAnswer(query.nonce, answer))
    relayed_query = msgspec.msgpack.encode(Query(attachment="none", nonce=query.nonce))
    return relay.collect_answers(envelope, query.relayed_indexes, relayed_query)


def _apply_query(driver: EndpointDriver, identity: Identity, payload: bytes) -> Query:
    """Pass the amendments and the stop request to the core. A malformed query counts as empty."""
    query, components = Query(), driver.components
    try:
        query = decode_query(payload)
        driver.apply_amendments(query.signed_amendments)
    except ValueError as error:
        components.event_log.write_peer_warning("invalid_query", -1, f"{identity}: {error}")
    if query.is_stop_request and identity.index in (None, components.index):
        components.event_log.write_event("stop", f"requested by {identity}")
        driver.is_stop_awaited = True
        driver.request_stop()
    return query
