"""False models: an attacker steps to them as a root, and serves them as a relay."""

from collections import deque
from dataclasses import replace
from typing import Any

import msgspec
import numpy as np

from gradmesh.arrays import Buffer, FloatVector
from gradmesh.kernels.shares import MAX_SHARE_VALUE
from gradmesh.optimizers.handover import decode_arrays, decode_step_count, encode_state
from gradmesh.protocol import RootOptimizer, Version
from gradmesh.protocol.exchange.versions import (
    EncodedVersion,
    Header,
    create_model_state,
    encode_version,
)
from gradmesh.protocol.signatures import sign_struct
from gradmesh.simulation import faults
from gradmesh.simulation.attacks.attacker import Attacker
from gradmesh.simulation.attacks.directions import compute_norm
from gradmesh.simulation.attacks.gradients import delay_vector

# Just under the fraction of a step that a co-signer tolerates with a user's optimizer.
_STEP_TOLERANCE = 0.99 * 2.0**-6


class ModelForger:
    """Applies the model attacks to a sequence of true models."""

    def __init__(self, attacker: Attacker) -> None:
        self._attacker = attacker
        self._history: deque[FloatVector] = deque()
        self._max_step_norm = 0.0

    @np.errstate(all="ignore")
    def forge_model(self, model: FloatVector, step: FloatVector) -> FloatVector:
        """`step` is the one that led to `model`."""
        for attack in self._attacker.iterate_attacks(faults.ModelAttack):
            direction = self._attacker.directions.get(attack, 0.0)
            match attack:
                case faults.ModelScale():
                    model = attack.scale * model
                case faults.ModelOffset():
                    self._max_step_norm = max(self._max_step_norm, compute_norm(step))
                    model = model - attack.scale * self._max_step_norm * direction
                case faults.ModelDrift():
                    limits = _STEP_TOLERANCE * abs(step)
                    model = (model - attack.scale * limits * np.sign(direction)).astype(step.dtype)
                case faults.StaleModel():
                    model = delay_vector(self._history, model, attack.lag_rounds)
                case faults.NonFinite():
                    model = np.resize(np.array([np.nan, np.inf, 1e30], model.dtype), len(model))
        return model


class ForgingOptimizer:
    """A `RootOptimizer`. Colluding roots take the same false step, so they sign it together."""

    def __init__(self, attacker: Attacker, optimizer: RootOptimizer) -> None:
        self._attacker = attacker
        self._optimizer = optimizer
        self._forger = ModelForger(attacker)
        # `isinstance` does not find the members of optional protocols through `__getattr__`.
        for name in set(dir(optimizer)).difference(dir(self)):
            if not name.startswith("_"):
                setattr(self, name, getattr(optimizer, name))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._optimizer, name)

    def compute_step(self, model: FloatVector, gradient: FloatVector, position: int) -> FloatVector:
        step = self._optimizer.compute_step(model, gradient, position)
        true_model = model - step
        if (forged := self._forger.forge_model(true_model, step)) is true_model:
            return step
        return np.nan_to_num(model - forged).clip(-MAX_SHARE_VALUE / 2, MAX_SHARE_VALUE / 2)

    def export_state(self) -> Buffer | None:
        state = self._optimizer.export_state()
        for attack in self._attacker.iterate_attacks(faults.PoisonedState):
            state = state and _scale_state(state, attack.scale)
        return state


@np.errstate(all="ignore")
def _scale_state(state: Buffer, scale: float) -> Buffer:
    """Multiply the values of a built-in optimizer's state. Any other format is corrupted."""
    try:
        arrays = [np.nan_to_num(array * scale) for array in decode_arrays(state)]
    except ValueError:
        return bytes(len(state))
    return encode_state(decode_step_count(state), arrays)


class VersionForger:
    """Replaces the versions in an attacker's messages by snapshots of a false model."""

    def __init__(self, attacker: Attacker) -> None:
        self._attacker = attacker
        self._forger = ModelForger(attacker)
        self._model = self._forged_model = attacker.core.relay.version.state.model
        self._step: FloatVector = np.zeros_like(self._model)

    def forge_version(self, encoded: EncodedVersion, peer: int) -> EncodedVersion:
        attacker, core = self._attacker, self._attacker.core
        if not any(attacker.iterate_attacks(faults.ModelAttack)):
            return encoded
        version = core.relay.version
        if (model := version.state.model) is not self._model:
            self._step, self._model = self._model - model, model
            self._forged_model = self._forger.forge_model(model, self._step)
        is_own = core.control.election.roster.get_leader(version.id.term) == core.index
        model = model if is_own else self._forged_model
        for attack in attacker.iterate_attacks(faults.Dissensus):
            model = model + (peer % 3 - 1) * attack.scale * self._step
        if model is version.state.model:
            return encoded
        version = replace_model(version, model)
        return encode_version(sign_version(attacker, version) if is_own else version, None)


def replace_model(version: Version, model: FloatVector) -> Version:
    return replace(version, state=create_model_state(model, version.state.tally))


def sign_version(attacker: Attacker, version: Version, **header_fields: object) -> Version:
    header = msgspec.structs.replace(version.header, digest=version.compute_digest())
    return replace(version, header=sign_header(attacker, header, **header_fields))


def sign_header(attacker: Attacker, header: Header, **fields: object) -> Header:
    return sign_struct(attacker.signer, msgspec.structs.replace(header, **fields))
