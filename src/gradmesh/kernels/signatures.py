"""Verifies many Ed25519 signatures with libsodium, and releases the GIL only once for all.

With a call for each, more than three threads lose their gain in contention for the GIL.
"""

from array import array
from collections.abc import Sequence
from itertools import accumulate

from nacl._sodium import ffi, lib

from gradmesh.kernels import _native

_FUNCTION_ADDRESS = int(ffi.cast("uintptr_t", ffi.addressof(lib, "crypto_sign_open")))


def verify_signatures(items: Sequence[tuple[bytes, bytes, bytes]]) -> list[bool]:
    """Each item has a public key, a signature and a message, of any lengths."""
    records = [
        key + signature + message if (len(key), len(signature)) == (32, 64) else b""
        for key, signature, message in items
    ]
    results, ends = bytearray(len(records)), array("q", accumulate(map(len, records)))
    _native.verify_signatures(results, bytearray().join(records), ends, _FUNCTION_ADDRESS)
    return list(map(bool, results))
