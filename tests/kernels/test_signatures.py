"""The native loop over signatures agrees with PyNaCl, whatever the lengths of its inputs."""

from nacl.signing import SigningKey

from gradmesh.kernels.signatures import verify_signatures


def test_only_unchanged_items_are_valid():
    items, expected = [], []
    for size in (0, 1, 64, 1000):
        key, message = SigningKey(bytes([size % 256]) * 32), b"m" * size
        public_key, signature = bytes(key.verify_key), key.sign(message).signature
        items += [
            (public_key, signature, message),
            (public_key, signature, message + b"m"),
            (public_key, signature[::-1], message),
            (public_key[::-1], signature, message),
            # The concatenation of these three fields is that of the valid item.
            (public_key, signature[:63], signature[63:] + message),
            (public_key[:31], public_key[31:] + signature, message),
            (b"", b"", b""),
        ]
        expected += [True] + [False] * 6
    assert verify_signatures(items) == expected
    assert verify_signatures([]) == []
