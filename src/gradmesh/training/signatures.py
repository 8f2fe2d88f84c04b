"""Checks the signatures of the user's functions."""

import inspect
from collections.abc import Callable

from gradmesh.errors import InputError


def check_call(function: Callable[..., object], arguments: tuple[str, ...], name: str) -> None:
    """Raise InputError unless the user's `function` accepts the positional `arguments`."""
    signature = inspect.signature(function)
    try:
        signature.bind(*arguments)
    except TypeError:
        raise InputError(
            f"{name} has the parameters ({', '.join(signature.parameters)}), but is called with "
            f"({', '.join(arguments)}); make it accept those"
        ) from None
