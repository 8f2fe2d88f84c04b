"""Warns if a job's model is no better than a constant score."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np

from gradmesh.arrays import FloatVector
from gradmesh.client.status import get_job_status
from gradmesh.errors import GradmeshError
from gradmesh.monitoring.quality import SiteQuality
from gradmesh.provisioning.manifest import Manifest
from gradmesh.training.baseline import check_score_range, compare_with_constant
from gradmesh.training.trainer import Trainer


def check_constant_model(manifest: Manifest, trainer: Trainer, model: FloatVector) -> None:
    """A factory without a probe may accept no random rows."""
    if manifest.probe or not manifest.job.model.factory:
        is_signed = not manifest.probe or manifest.probe.has_signed_inputs
        check_score_range(trainer, model, manifest.encoding, is_signed)


def check_quality(qualities: Sequence[SiteQuality]) -> None:
    """A site's own constant knows its label rate, so the comparison is over all sites."""
    if qualities:
        values = [(item.log_loss, item.positive_rate) for item in qualities]
        log_loss, rate = np.average(values, 0, [item.row_count for item in qualities])
        compare_with_constant(log_loss, rate, "the validation rows")


def check_live_quality(path: Path, manifest: Manifest) -> None:
    """Nothing stops a continuous job that overfits. `path` is a kit or a run."""
    if manifest.job.training.is_continuous and manifest.job.training.validation_fraction:
        with suppress(GradmeshError, OSError):
            check_quality(get_job_status(path).quality)
