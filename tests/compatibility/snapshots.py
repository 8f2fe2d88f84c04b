"""The content of a state directory as JSON values, which two releases can compare."""

import msgspec


def describe_state(directory):
    state = read_state(directory)
    fields = {
        "job_id": state.job_id,
        "incarnation": state.incarnation,
        "progress": state.progress,
        "accounts": state.ledger.accounts,
        "balance": state.ledger.balance.tolist(),
        "model": state.model.tolist(),
        "smoothed_gradient": state.smoothed_gradient.tolist(),
        "solver_state": state.solver_state,
        "signed_amendments": state.signed_amendments,
    }
    return msgspec.json.decode(msgspec.json.encode(fields))


def find_differences(expected, actual, path="state"):
    """Return the paths whose values differ. `actual` may have new keys and appended fields."""
    if isinstance(expected, list) and isinstance(actual, list):
        expected, actual = dict(enumerate(expected)), dict(enumerate(actual))
    if not (isinstance(expected, dict) and isinstance(actual, dict)):
        return [] if expected == actual else [path]
    return [
        difference
        for key, value in expected.items()
        for difference in find_differences(value, actual.get(key, ...), f"{path}.{key}")
    ]
