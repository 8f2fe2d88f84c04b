"""Reads a TOML file into a struct, with messages that name the file, the key and the remedy."""

import difflib
import re
import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from gradmesh.errors import InputError, ReadError

ConfigType = TypeVar("ConfigType")


def read_toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise ReadError(f"{path}: {error.strerror}; name a readable TOML file", error) from None
    except UnicodeDecodeError:
        raise InputError(f"{path}: not UTF-8 text; name a TOML file saved as UTF-8") from None
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"{path}: invalid TOML: {error}; correct that line") from None


def convert_document(
    path: Path, document: dict[str, Any], config_type: type[ConfigType]
) -> ConfigType:
    """Validate `document`, the content of `path`."""
    try:
        return msgspec.convert(document, config_type, str_keys=True)
    except msgspec.ValidationError as error:
        problem, _, location = str(error).replace("`key` in ", "").partition(" - at `$")
        key = location.strip(".`")
        expected = _find_type(inspect.type_info(config_type), document, key)
        raise InputError(f"{path}: {_explain_problem(problem, key, expected)}") from None


def suggest_name(name: str, valid_names: list[str]) -> str:
    """Return the remedy for a `name` that is not among `valid_names`."""
    if matches := difflib.get_close_matches(name, valid_names, n=1):
        return f"did you mean {matches[0]!r}?"
    return f"use one of: {', '.join(valid_names)}"


def _explain_problem(problem: str, key: str, expected: inspect.Type) -> str:
    prefix = f"{key}." if key else ""
    name = problem.partition("`")[2].removesuffix("`")
    if problem.startswith("Object missing required field"):
        return f"{prefix}{name} is missing; add it"
    if problem.startswith("Object contains unknown") and isinstance(expected, inspect.StructType):
        remedy = suggest_name(name, [field.name for field in expected.fields])
        return f"unknown key {prefix}{name}; {remedy}"
    problem = f"{key}: {problem[0].lower()}{problem[1:]}"
    if isinstance(expected, inspect.LiteralType):
        return f"{problem}; use one of: {', '.join(map(str, expected.values))}"
    return problem if ";" in problem else f"{problem}; correct the value"


def _find_type(expected: inspect.Type, value: Any, key: str) -> inspect.Type:
    """Return the type of `key`, such as "faults[2].speed", inside `value`."""
    for name, index in re.findall(r"(\w+)|\[(\d+)\]", key):
        value = value[name or int(index)]
        if isinstance(expected, inspect.VarTupleType):
            expected = expected.item_type
        elif isinstance(expected, inspect.StructType):
            expected = next(field.type for field in expected.fields if field.name == name)
        elif isinstance(expected, inspect.UnionType) and name:
            # Only an invalid tag leaves a union of tables unresolved.
            tags = [
                option.tag for option in expected.types if isinstance(option, inspect.StructType)
            ]
            return inspect.LiteralType(tuple(map(str, tags)))
        if isinstance(expected, inspect.UnionType) and isinstance(value, dict):
            expected = _select_tagged_struct(expected, value)
    return expected


def _select_tagged_struct(union: inspect.UnionType, table: dict[str, Any]) -> inspect.Type:
    for option in union.types:
        if (
            isinstance(option, inspect.StructType)
            and table.get(option.tag_field or "") == option.tag
        ):
            return option
    return union
