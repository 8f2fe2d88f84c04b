"""The records of releases 0.4.0 and 0.5.0: a whole state, then the fields that have changed."""

from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradmesh.arrays import Buffer, view_bytes
from gradmesh.migration import tallies
from gradmesh.migration.tallies import Tally, copy_tally, decode_tally, encode_tally
from gradmesh.migration.versions import GossipVersion, Medians, OldState, SignedVersion, Snapshot
from gradmesh.protocol import Owner

_KEEP, _RELEASE, _SAVE_PARENT, _SAVE_BEST, _ROLL_BACK = range(5)
_BLOCK_SIZE = 64
_STEP_UNIT = 2.0**-36
_EXACT_VALUE_TYPE = np.dtype([("index", "<u4"), ("value", "<f4")])


class _Delta(Struct, array_like=True):
    """The change from one version to the next. Sets of workers are big-endian bit masks."""

    validation_losses: bytes
    keeps_parent: bool
    restores_best: bool
    contributions: bytes
    discount: float
    step: Buffer | None
    exact_step: bytes
    clip_factors: bytes
    times: tuple[float, float, bytes]
    calibration: Buffer | None
    rates: tallies.StepRates | None = None
    savepoint_action: int = _KEEP
    empty: bytes = b""
    medians: Medians | None = None
    prior_rates: tuple[bytes, bytes] | None = None
    missing: bytes = b""
    rewinds_data: bool = False
    reported: bytes = b""
    nonempty: bytes = b""


class _EncodedVersion(Struct, array_like=True):
    """It has either `delta`, or the current and the best model in `snapshots`."""

    header_fields: list[Any]
    delta: _Delta | None
    snapshots: list[Snapshot]
    calibration: Buffer | None
    savepoint: tuple[int, Snapshot] | None = None
    medians: Medians | None = None
    root_state: Buffer | None = None
    ancestor_state: Buffer | None = None


class _Record(Struct):
    round: int
    owner: Owner | None = None
    amendments: tuple[bytes, ...] = ()
    version: _EncodedVersion | None = None
    final: tuple[msgspec.Raw, list[list[Any]]] | None = None
    findings: tuple[str, ...] = ()


def read_tree_log(first_record: Buffer, records: Iterable[Buffer]) -> OldState:
    """Raise ValueError unless the replay ends with the version that its header names."""
    decode_record = msgspec.msgpack.Decoder(_Record).decode
    state = decode_record(first_record)
    if (owner := state.owner) is None:
        raise ValueError("its first record has no owner")
    version = _decode_version(state.version, None, owner.dtype)
    for record in map(decode_record, records):
        version = _decode_version(record.version, version, owner.dtype)
        for name in ("round", "amendments", "final", "findings"):
            setattr(state, name, getattr(record, name) or getattr(state, name))
    if version:
        version = replace(version, final_votes=state.final[1] if state.final else None)
        version.check_digest()
    result = _extract_import(version, owner) if version and not version.header.term else version
    return OldState(owner, state.amendments, state.round, result, state.findings)


def _extract_import(version: SignedVersion, owner: Owner) -> GossipVersion:
    header, tally = version.header, _decode_tally(version.current)
    return GossipVersion(
        index=owner.index,
        model=version.model,
        position=header.number,
        round=header.progress.round,
        step_index=int(tally["step_index"].max()),
        membership_version=header.membership_version,
        missing_workers=tuple(np.flatnonzero((tally["weight"] == 0) & version.is_final).tolist()),
        is_final=version.is_final,
    )


def _decode_version(
    encoded: _EncodedVersion | None, parent: SignedVersion | None, dtype: str
) -> SignedVersion | None:
    if encoded is None:
        return parent
    if encoded.delta and parent:
        version = _apply_delta(parent, encoded.header_fields, encoded.delta, dtype)
    else:
        current, *others = encoded.snapshots
        version = SignedVersion(
            header_fields=encoded.header_fields,
            current=current,
            best=others[0] if others else None,
            savepoint=encoded.savepoint,
            medians=encoded.medians,
            calibration=encoded.calibration,
            root_state=encoded.ancestor_state,
        )
    if encoded.root_state:
        return replace(version, root_state=encoded.root_state, has_own_state=True)
    return version


def _apply_delta(
    parent: SignedVersion, header_fields: list[Any], delta: _Delta, dtype: str
) -> SignedVersion:
    current, best, savepoint = parent.current, parent.best, parent.savepoint
    if delta.prior_rates:
        current = _replace_rates(current, delta.prior_rates[0], delta.nonempty)
        best = best and _replace_rates(best, delta.prior_rates[1], delta.nonempty)
    model, (seconds, overtime_seconds, late) = current.model, delta.times
    tally, indexes = _select_rows(_decode_tally(current), late)
    tally["silent_seconds"] += seconds
    tally["overtime_seconds"][indexes] += overtime_seconds
    if len(losses := np.frombuffer(delta.validation_losses, "<f4")):
        tally = copy_tally(tally, len(losses))
        tally["validation_loss"] = losses
    if delta.keeps_parent:
        best = Snapshot(model, *encode_tally(tally))
    if delta.restores_best and best:
        model, (tally, indexes) = best.model, _select_rows(tally, delta.missing)
        tallies.restore_best_tally(tally, _decode_tally(best), indexes)
    saved_tally = tally[:0]
    if delta.savepoint_action == _ROLL_BACK and savepoint:
        model, saved_tally = savepoint[1].model, _decode_tally(savepoint[1])
        tally, indexes = _select_rows(tally, delta.reported)
        tally["absent_rounds"][indexes] = tally["silent_seconds"][indexes] = 0
        tallies.restore_weights(tally, saved_tally)
    if delta.contributions:
        tally = _record_step(tally, delta)
    if delta.rewinds_data:
        tallies.restore_weights(tally, saved_tally)
        tally["step_index"] = copy_tally(saved_tally, len(tally))["step_index"]
    savepoints = {_KEEP: savepoint, _SAVE_PARENT: (parent.header.progress.position, parent.current)}
    if parent.best:
        savepoints[_SAVE_BEST] = parent.header.progress.best_position, parent.best
    version = SignedVersion(
        header_fields=header_fields,
        current=Snapshot(_subtract_step(model, delta, dtype), *encode_tally(tally)),
        best=best,
        savepoint=savepoints.get(delta.savepoint_action),
        medians=parent.medians if delta.step is None and model == parent.model else delta.medians,
        calibration=delta.calibration or parent.calibration,
    )
    return version if version.header.is_proposal else replace(version, root_state=parent.root_state)


def _record_step(tally: Tally, delta: _Delta) -> Tally:
    tally = tallies.add_contributions(
        tally, delta.contributions, delta.discount, delta.clip_factors
    )
    tally, indexes = _select_rows(tally, delta.empty)
    tallies.mark_empty_workers(tally, indexes)
    _clear_empty_flags(tally, delta.nonempty)
    if delta.rates:
        tallies.add_rates(tally, delta.rates)
    return tally


def _subtract_step(model: Buffer, delta: _Delta, dtype: str) -> Buffer:
    """A step is the mantissas' width in bits, an exponent for each block, and the mantissas."""
    if (step := delta.step) is None:
        return model
    values = np.frombuffer(model, dtype)
    block_count = -(-len(values) // _BLOCK_SIZE)
    exponents = np.frombuffer(step, np.uint8, block_count, offset=1)
    mantissas = np.frombuffer(step, f"<i{step[0] // 8}", offset=1 + block_count)
    blocks = mantissas.reshape(block_count, _BLOCK_SIZE).astype(dtype)
    blocks *= np.ldexp(values.dtype.type(_STEP_UNIT), exponents)[:, None]
    result = blocks.ravel()[: len(values)]
    np.subtract(values, result, out=result)
    exact = np.frombuffer(delta.exact_step, _EXACT_VALUE_TYPE)
    result[exact["index"]] -= exact["value"]
    return view_bytes(result)


def _replace_rates(snapshot: Snapshot, rates: bytes, nonempty: bytes) -> Snapshot:
    tally = decode_tally(snapshot.tally, rates)
    _clear_empty_flags(tally, nonempty)
    return Snapshot(snapshot.model, *encode_tally(tally))


def _clear_empty_flags(tally: Tally, mask: bytes) -> None:
    tally["is_empty"][[index for index in _list_indexes(mask) if index < len(tally)]] = False


def _select_rows(tally: Tally, mask: bytes) -> tuple[Tally, list[int]]:
    """Return a copy that has all rows of `mask`, and their indexes."""
    return copy_tally(tally, int.from_bytes(mask).bit_length()), _list_indexes(mask)


def _list_indexes(mask: bytes) -> list[int]:
    return list(np.flatnonzero(np.unpackbits(np.frombuffer(mask, np.uint8))[::-1]).tolist())


def _decode_tally(snapshot: Snapshot) -> Tally:
    return decode_tally(snapshot.tally, snapshot.tally_rates)
