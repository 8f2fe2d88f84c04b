import msgspec
import pytest

from gradmesh.optimizers.schedule import compute_learning_rate
from gradmesh.training.config import TrainingConfig


@pytest.mark.parametrize(
    ("schedule", "expected"),
    [
        ("quadratic", [2 / 11, 1.125, 0.5, 0, 0]),
        ("quartic", [2 / 11, 0.6328125, 0.125, 0, 0]),
        ("linear", [2 / 11, 1.5, 1, 0, 0]),
        ("cosine", [2 / 11, 1 + 0.5**0.5, 1, 0, 0]),
        ("constant", [2] * 5),
    ],
)
def test_schedule_warms_up_and_decays_to_zero(schedule, expected):
    config = TrainingConfig(rounds=100, learning_rate=2, warmup_fraction=0.1, schedule=schedule)
    actual = [compute_learning_rate(config, index) for index in (0, 25, 50, 100, 150)]
    assert actual == pytest.approx(expected)


@pytest.mark.parametrize(
    "table",
    [{"rounds": 0}, {"learning_rate": float("nan")}, {"momentum": 1}, {"optimizer": "x"}, {"x": 1}],
)
def test_invalid_training_table_is_refused_by_key(table):
    with pytest.raises(msgspec.ValidationError, match=next(iter(table))):
        msgspec.convert(table, TrainingConfig)
