"""The encoding of pulled models. A large model travels as residues, unless it must be exact."""

from gradmesh.arrays import view_bytes
from gradmesh.gossip.commits import Publication
from gradmesh.gossip.context import WorkerContext
from gradmesh.gossip.messages import Reply, Request
from gradmesh.kernels.residues import create_initial_exponents, decode_residues, encode_residues


class PullCodec:
    """Both ends of all pulls. Its state only affects precision, so it is not durable."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._bits = min(context.settings.tracking.share_bits, 8)
        self._latest_exponents = create_initial_exponents(len(context.state.model), self._bits)
        self._exponents: dict[int, bytes] = {}

    def get_exponents(self, peer: int) -> bytes | None:
        """Return `Request.exponents` for a pull from `peer`."""
        if not self._context.commits.is_compressed:
            return None
        return self._exponents.get(peer, self._latest_exponents)

    def encode_model(self, request: Request, reply: Reply, published: Publication) -> None:
        """Add the model to `reply`. Raise ValueError if `request.exponents` is malformed."""
        progress = published.progress
        missed_rounds = progress.model_round - request.header.model_round
        may_be_adopted = progress.is_finished or missed_rounds > self._context.limits.stale_rounds
        if request.exponents is None or may_be_adopted:
            reply.model = view_bytes(published.model)
        else:
            support = self._context.state.ledger.support
            reply.model = encode_residues(published.model, request.exponents, self._bits, support)
            reply.has_residues = True

    def receive_model(self, peer: int, reply: Reply) -> None:
        """Pass the model in `reply` to the mixer. Raise ValueError if it is malformed."""
        mixer, header = self._context.mixer, reply.header
        assert reply.model is not None
        if not reply.has_residues:
            mixer.add_model(peer, header, reply.model)
        elif not mixer.is_superseded_by(header):
            state = self._context.state
            decoded = decode_residues(reply.model, state.model, self._bits, state.ledger.support)
            self._exponents[peer] = self._latest_exponents = decoded.next_exponents
            mixer.add_model(peer, header, view_bytes(decoded.parameters), decoded.squared_error)
