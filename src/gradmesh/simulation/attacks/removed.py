"""The attacks and keys of release 0.3.0 that have no meaning on spanning trees."""

from typing import Any

from gradmesh.errors import InputError

_KIND_REPLACEMENTS = {
    "late_cancel": '"gradient_offset" with period_rounds',
    "shrinking_excess": '"gradient_offset" with a scale above 1',
    "repeated_share": '"forged_share"',
    "false_response": '"false_entry"',
}
_KEY_REPLACEMENTS = {
    "in_null_space": "shape",
    "cancel_rounds": "period_rounds",
    "withholds_receipts": 'a fault of kind "omitted_share"',
}
_CONCEALMENTS = (
    "all_links",
    "colluder",
    "unknown_link",
    "incomplete",
    "silence",
    "no_statement",
    "disputed_link",
    "disputed_links",
    "disputed_colluder",
    "unsettled_link",
    "unsettled_unknown_link",
    "understated_term",
)


def reject_removed_attacks(document: dict[str, Any]) -> None:
    """Raise InputError with the replacement. `document` is a fault file, before its validation."""
    tables = document.get("faults")
    for index, table in enumerate(tables if isinstance(tables, list) else ()):
        for key, value in table.items() if isinstance(table, dict) else ():
            if replacement := _find_replacement(key, str(value)):
                raise InputError(
                    f"faults[{index}]: {key} = {value} attacked a mechanism that was removed after "
                    f"release 0.3.0; use {replacement}"
                )


def _find_replacement(key: str, value: str) -> str | None:
    if key == "concealment" and value in _CONCEALMENTS:
        return 'concealment = "rounding" or "one_link"'
    return _KIND_REPLACEMENTS.get(value) if key == "kind" else _KEY_REPLACEMENTS.get(key)
