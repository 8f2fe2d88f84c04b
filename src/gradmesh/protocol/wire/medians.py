"""The statistics of a group of workers, from which the clip derives its radii."""

from typing import Annotated

from msgspec import Meta, Struct

# Exceeds the squared length of any share.
MAX_MEDIAN = 1e60
MAX_RADIUS_FACTOR = 64.0

_Median = Annotated[float, Meta(ge=0, le=MAX_MEDIAN)]


class WorkerMedians(Struct, frozen=True, array_like=True):
    """Describes the push of a typical worker of weight 1, in one sum or in the whole job.

    Attributes:
        energies: Its squared length in each band of the clip's norm.
        unexplained_fraction: The fraction of its norm that its label rate does not explain,
            divided by the smallest `gradient_scale` in its group.
        growth: The magnitude of its product with the model.
        loss: Its training loss, or `MAX_MEDIAN` if that is unknown.
        radius_factor: Multiplies all limits while many workers exceed them.
    """

    energies: tuple[_Median, ...]
    unexplained_fraction: _Median
    growth: _Median
    loss: _Median
    radius_factor: Annotated[float, Meta(ge=1, le=MAX_RADIUS_FACTOR)] = 1.0
