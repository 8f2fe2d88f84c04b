"""A co-signer's comparison of the leader's optimizer state with its own."""

import pytest
import torch

from gradmesh.training.pytorch.optimizer_state import are_states_close, encode_state


def create_state(**changes):
    content = {
        "first": torch.tensor([1.0, -1.0, 1e-8]),
        "second": torch.tensor([1.0, 1e-7, 0.0, torch.inf, torch.nan]),
        "indexes": torch.arange(3),
        "empty": torch.zeros(0),
        "group": [("count", 1000), ("scale", 0.1)],
    }
    return encode_state([], content | changes)


def test_rounding_errors_are_accepted():
    state = create_state(
        first=torch.tensor([1.000001, -1.0, -5e-8]), group=[("count", 1000), ("scale", 0.1000001)]
    )
    assert are_states_close([], create_state(), memoryview(state))


@pytest.mark.parametrize(
    "state",
    [
        create_state(first=torch.tensor([1.1, -1.0, 1e-8])),
        create_state(first=torch.tensor([1.0, -1.0, 1e-3])),
        create_state(first=torch.tensor([1.0, -1.0, torch.nan])),
        create_state(first=torch.tensor([1.0, -1.0])),
        create_state(second=torch.tensor([1.0, 0.0, 0.0, torch.inf, torch.nan])),
        create_state(second=torch.tensor([1.0, 1e-7, -1e-30, torch.inf, torch.nan])),
        create_state(indexes=torch.arange(1, 4)),
        create_state(group=[("count", 1001), ("scale", 0.1)]),
        create_state(group=[("count", 1000)]),
        create_state(extra=1),
        create_state().replace(b"float32", b"nothing"),
        create_state()[:-1],
        b"",
        b"[]\n",
    ],
    ids=lambda state: str(len(state)),
)
def test_altered_or_malformed_state_is_refused(state):
    assert not are_states_close([], create_state(), state)
