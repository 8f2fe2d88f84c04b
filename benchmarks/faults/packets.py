"""Decodes what an `Observer` sees."""

from gradmesh.protocol import decode_packet
from gradmesh.protocol.wire.messages import Entries


def list_messages(payload, message_type):
    return [m for m in decode_packet(bytes(payload)).messages if type(m) is message_type]


def list_headers(payload):
    return [e.header for message in list_messages(payload, Entries) for e in message.entries]
