import configparser
from pathlib import Path

from gradmesh.errors import DivergenceError, GradmeshError, InputError
from gradmesh.storage.counter import get_counter_path


def test_unit_restarts_without_a_limit_except_after_divergence():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(Path(__file__).parents[2] / "examples/deployment/gradmesh@.service")
    exit_codes = set(map(int, unit["Service"]["RestartPreventExitStatus"].split()))
    assert exit_codes == {DivergenceError.exit_code}
    assert exit_codes.isdisjoint({GradmeshError.exit_code, InputError.exit_code})
    assert unit["Unit"]["StartLimitIntervalSec"] == "0"


def test_the_commit_counter_outlasts_a_container_of_the_compose_example():
    text = (Path(__file__).parents[2] / "examples/deployment/compose.yaml").read_text()
    directory = get_counter_path("job", 0).parents[1]

    assert f"      - {directory}:{directory}" in text.splitlines()
