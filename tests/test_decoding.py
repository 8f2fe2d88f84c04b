"""Decoders of a peer's bytes raise ValueError, which their callers handle."""

import msgspec
import pytest

from gradmesh.provisioning.manifest import AmendmentRecord, verify_document
from gradmesh.verification.history.formats import Header, decode_message
from gradmesh.worker.query_handler import decode_query

DEPTH = 20_000
NESTED_ARRAYS = b"\x91" * DEPTH + b"\xc0"


def test_deep_nesting_in_an_unknown_field_is_malformed_input():
    request = msgspec.msgpack.encode(Request(Header(1, 1, Generation(), 0, False, 0), 1, True))
    # The first byte has the length of the array.
    with pytest.raises(ValueError, match="recursion"):
        decode_message(bytes([request[0] + 1]) + request[1:] + NESTED_ARRAYS)
    with pytest.raises(ValueError, match="recursion"):
        decode_query(b"\x81\xa1x" + NESTED_ARRAYS)
    with pytest.raises(ValueError, match="recursion"):
        verify_document(b"", b'{"content":' + b"[" * DEPTH, AmendmentRecord)
