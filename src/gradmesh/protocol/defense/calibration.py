"""The rounds in which workers push the gradient that their rows would have if all labels were 0.

Their mean is the zero-label gradient. It tells the clip which direction and length an unusual label
rate explains. Gradients alone cannot: the others' sum opposes a hotspot and an attacker alike.
"""

from gradmesh.protocol.exchange.versions import Version
from gradmesh.protocol.settings import ProtocolSettings

# A new model changes fastest. Each is even, so none ends a validation window.
_EARLY_POSITIONS = (4, 12)
_INTERVAL_ROUNDS = 32


def is_calibration_due(settings: ProtocolSettings, version: Version) -> bool:
    """Return whether the round of `version` calibrates, if the job has a defence."""
    position = version.header.progress.position
    is_scheduled = position in _EARLY_POSITIONS or position % _INTERVAL_ROUNDS == 0
    return settings.positive_rate > 0 and is_scheduled and position + 1 < settings.rounds
