"""JSON objects whose last field is a checksum of the others."""

from typing import TypeVar

import msgspec
import xxhash

_CHECKSUM_PREFIX = b',"checksum":"'

Record = TypeVar("Record")


def encode_checked_json(record: msgspec.Struct | dict[int, int]) -> bytes:
    return _append_checksum(msgspec.json.encode(record).removesuffix(b"}"))


def decode_checked_json(content: bytes, record_type: type[Record]) -> Record:
    """Raise ValueError if `content` is damaged. That of an earlier release has no checksum."""
    fields, prefix, checksum = content.rpartition(_CHECKSUM_PREFIX)
    if prefix and checksum.count(b"}") == 1:
        if content != _append_checksum(fields):
            raise ValueError(f"a record of {len(content)} bytes does not match its checksum")
        content = fields + b"}"
    return msgspec.json.decode(content, type=record_type)


def _append_checksum(fields: bytes) -> bytes:
    return fields + _CHECKSUM_PREFIX + xxhash.xxh3_64_hexdigest(fields).encode() + b'"}'
