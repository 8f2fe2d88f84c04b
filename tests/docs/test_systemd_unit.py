import configparser
from pathlib import Path

from gradmesh.errors import DivergenceError, GradmeshError, InputError


def test_unit_restarts_only_failures_that_a_restart_can_correct():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(Path(__file__).parents[2] / "examples/deployment/gradmesh@.service")
    exit_codes = set(map(int, unit["Service"]["RestartPreventExitStatus"].split()))
    assert exit_codes == {InputError.exit_code, DivergenceError.exit_code}
    assert GradmeshError.exit_code not in exit_codes
