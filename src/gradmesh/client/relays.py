"""Gets the answers of several workers through one of them."""

import secrets
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress

import msgspec

from gradmesh.protocol import decode_statement
from gradmesh.provisioning.kit import Kit
from gradmesh.transport.control import query_worker
from gradmesh.transport.errors import LinkError
from gradmesh.transport.handshake import Address
from gradmesh.worker.query_handler import NONCE_BYTES, Answer, Query, SignedAnswer
from gradmesh.worker.signer import CertificateSigner, decode_envelopes


class RelayClient:
    def __init__(self, kit: Kit, addresses: Mapping[int, Address], timeout_seconds: float) -> None:
        self._credentials, self._hello = kit.credentials, kit.manifest.create_hello()
        self._addresses = addresses
        self._timeout_seconds = timeout_seconds
        self._signer = CertificateSigner(
            kit.manifest.job_id, kit.credentials, kit.create_membership()
        )

    async def fetch_answers(
        self, indexes: Sequence[int], handle_connection: Callable[[], None]
    ) -> dict[int, Answer]:
        """Ask the first of `indexes`. Return the answers that their workers have just signed."""
        (relay, *others), nonce = indexes, secrets.token_bytes(NONCE_BYTES)
        query = Query(attachment="none", nonce=nonce, relayed_indexes=tuple(others))
        arguments = self._credentials, self._hello, msgspec.msgpack.encode(query)
        try:
            reply = await query_worker(
                self._addresses[relay], relay, *arguments, self._timeout_seconds, handle_connection
            )
            envelopes = [x for x in decode_envelopes(reply)[: len(indexes)] if x.index in indexes]
        except (LinkError, ValueError):
            return {}
        answers, results = {}, self._signer.verify_all(SignedAnswer.__name__, envelopes)
        for envelope, is_valid in zip(envelopes, results, strict=True):
            with suppress(ValueError):
                signed = decode_statement(envelope.content, SignedAnswer)
                if is_valid and (signed.nonce, signed.answer.status.index) == (
                    nonce,
                    envelope.index,
                ):
                    answers[envelope.index] = signed.answer
        return answers
