"""Reads wire messages and log records as plain MessagePack.

Fields are read by position or by name, so fields that are appended later are ignored.
"""

import struct
from typing import Any, NamedTuple

import numpy as np
from msgspec.msgpack import decode

from gradmesh.verification.gossip_history.fingerprints import fingerprint_vector

# The incarnation under which a ledger files a removed member.
REMOVED_INCARNATION = 2**64 - 1

_PUSH_TAG, _REQUEST_TAG, _STAMP_TAG = 0, 2, 4
_SENT_TAG, _RECEIVED_TAG, _SETTLED_TAG, _IDENTIFIED_TAG, _GENERATION_TAG = range(5)
_unpack_round_and_phase = struct.Struct("<32xi10xH").unpack_from
_TRAINING_PHASE = 2


class Push(NamedTuple):
    """`share` is empty in a query about a stranded push."""

    sequence: int
    checksum: int
    generation: int
    share: bytes


class Receipt(NamedTuple):
    sequence: int
    checksum: int
    fraction: int


# The origin, its incarnation, the target, its incarnation, and the content.
Transfer = tuple[int, int, int, int, Push | Receipt]


class Message(NamedTuple):
    """What the checker needs from a request or a reply.

    Attributes:
        is_two_way: Whether the link is known to work in both directions.
        transfers: The push or receipt for the recipient, and those being relayed.
        heartbeats: The encoded heartbeat table, for `read_heartbeat`.
    """

    is_request: bool
    is_two_way: bool
    transfers: list[Transfer]
    heartbeats: list[bytes] | None


class Change(NamedTuple):
    """One ledger entry: a push sent or received, a receipt, or a peer's new incarnation."""

    peer: int
    sent: Push | None = None
    received: Push | None = None
    fraction: int = 0
    settled: Receipt | None = None
    incarnation: int | None = None


class Commit(NamedTuple):
    """`generation` is None if it is unchanged."""

    round: int
    generation: int | None
    changes: list[Change]


class Checkpoint(NamedTuple):
    """A whole ledger.

    Attributes:
        balances: The fingerprint of the current balance and of each retired one, by generation.
        outbound: The last settled sequence number and the pending push, by peer.
        inbound: The last receipt and the generation of its push, by peer.
    """

    round: int
    generation: int
    incarnation: int
    balances: dict[int, int]
    peer_incarnations: dict[int, int]
    outbound: dict[int, tuple[int, Push | None]]
    inbound: dict[int, tuple[Receipt, int]]


def read_message(payload: bytes, sender: int, recipient: int) -> Message:
    fields = decode(payload)
    header, is_request = fields[1], fields[0] == _REQUEST_TAG
    notices = [notice for notice in header[9] if notice[6][0] != _STAMP_TAG]
    transfers = [(n[2], n[3], n[4], n[5], _read_body(n[6])) for n in notices]
    if body := fields[5 if is_request else 4]:
        transfers.append((sender, header[0], recipient, header[1], _read_body(body)))
    return Message(is_request, not is_request or fields[3], transfers, header[7])


def read_heartbeat(table: list[bytes], index: int) -> tuple[int, bool] | None:
    """Return the round in worker `index`'s row, and whether the row's phase publishes a round."""
    indexes, rows, key = table[0], table[1], index.to_bytes(2, "little")
    offset = indexes.find(key)
    while offset > 0 and offset % 2:
        offset = indexes.find(key, offset + 1)
    if offset < 0:
        return None
    round_number, phase = _unpack_round_and_phase(rows, len(rows) * offset // len(indexes))
    return round_number, phase >= _TRAINING_PHASE


def read_commit(record: bytes) -> Commit:
    progress, entries, *_ = decode(record)
    generation, changes = None, []
    for tag, *fields in entries:
        if tag == _SENT_TAG:
            changes.append(Change(fields[0], sent=_read_push(fields[1])))
        elif tag == _RECEIVED_TAG:
            changes.append(Change(fields[0], received=_read_push(fields[1]), fraction=fields[2]))
        elif tag == _SETTLED_TAG:
            changes.append(Change(fields[0], settled=_read_receipt(fields[1])))
        elif tag == _IDENTIFIED_TAG:
            changes.append(Change(fields[0], incarnation=fields[1]))
        elif tag == _GENERATION_TAG:
            generation = fields[0][0]
    return Commit(progress["round"], generation, changes)


def read_checkpoint(record: bytes) -> Checkpoint:
    fields = decode(record)
    accounts = fields["accounts"]
    generation = accounts["history"][-1][0][0]
    balances = {number: sketch[0] for number, sketch in accounts["retired"].items()}
    balance = fingerprint_vector(np.frombuffer(fields["balance"], "<i8"))
    return Checkpoint(
        fields["progress"]["round"],
        generation,
        fields["incarnation"],
        balances | {generation: balance},
        accounts["incarnations"],
        {
            peer: (link["sequence"], link["pending"] and _read_push(link["pending"]))
            for peer, link in accounts["outbound"].items()
        },
        {
            peer: (_read_receipt(link["receipt"]), link["generation"])
            for peer, link in accounts["inbound"].items()
        },
    )


def _read_body(fields: list[Any]) -> Push | Receipt:
    return _read_push(fields) if fields[0] == _PUSH_TAG else _read_receipt(fields)


def _read_push(fields: list[Any]) -> Push:
    return Push(fields[1], fields[2], fields[3][0], fields[5])


def _read_receipt(fields: list[Any]) -> Receipt:
    return Receipt(fields[1], fields[2], fields[3])
