"""Decoders of a peer's bytes raise ValueError, which their callers handle."""

import msgspec
import pytest

from gradmesh.protocol import decode_packet
from gradmesh.provisioning.manifest import AmendmentRecord, verify_document
from gradmesh.worker.query_handler import decode_query
from tests.protocol.cluster import create_simulator, run_until

DEPTH = 20_000
NESTED_ARRAYS = b"\x91" * DEPTH + b"\xc0"


def test_deep_nesting_in_an_unknown_field_is_malformed_input():
    payloads, simulator = [], create_simulator("pair")
    simulator.transmit = lambda *arguments: payloads.append(arguments[-1])
    run_until(simulator, lambda: payloads)
    fields = [*msgspec.msgpack.decode(payloads[0]), msgspec.Raw(NESTED_ARRAYS)]
    with pytest.raises(ValueError, match="recursion"):
        decode_packet(msgspec.msgpack.encode(fields))
    with pytest.raises(ValueError, match="recursion"):
        decode_query(b"\x81\xa1x" + NESTED_ARRAYS)
    with pytest.raises(ValueError, match="recursion"):
        verify_document(b"", b'{"content":' + b"[" * DEPTH, AmendmentRecord)
