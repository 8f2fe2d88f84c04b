"""Bounds the memory that a peer's pushes occupy while a parent or a co-signer retains them."""

from collections.abc import Sequence

from msgspec.structs import replace

from gradmesh.protocol.defense.metric import count_bands
from gradmesh.protocol.exchange.blocks import check_share, compute_sum_bits
from gradmesh.protocol.exchange.totals import Push
from gradmesh.protocol.exchange.transcripts import count_vector_bytes
from gradmesh.protocol.settings import ProtocolSettings

# Shares are copied out of a message that exceeds this multiple of their total length.
_MAX_MESSAGE_RATIO = 2


def detach_pushes(
    pushes: Sequence[Push], settings: ProtocolSettings, parameter_count: int
) -> tuple[Push, ...]:
    """Return `pushes` for retention. Raise ValueError if one is larger than an honest push.

    A decoded share is a view, which keeps its whole message in memory.
    """
    for push in pushes:
        _check_size(push, settings, parameter_count)
    max_bytes = _MAX_MESSAGE_RATIO * count_vector_bytes(pushes)
    return tuple(
        replace(push, share=bytes(push.share))
        if isinstance(push.share, memoryview) and memoryview(push.share.obj).nbytes > max_bytes
        else push
        for push in pushes
    )


def _check_size(push: Push, settings: ProtocolSettings, parameter_count: int) -> None:
    """A parent must also be able to pass its inputs on, to a spot check or to a co-signer."""
    if push.share is not None:
        check_share(push.share, parameter_count)
    if push.share and push.share[0] > compute_sum_bits(settings.tracking.share_bits):
        raise ValueError(f"a push has mantissas of {push.share[0]} bits, more than the job's")
    if push.medians and len(push.medians.energies) > count_bands(settings.tensors, parameter_count):
        raise ValueError("a push has more medians.energies than the model has bands")
    if len(push.unused_blocks) > parameter_count // 8 + 1:
        raise ValueError(
            f"a push has more unused_blocks than the model's {parameter_count} parameters"
        )
