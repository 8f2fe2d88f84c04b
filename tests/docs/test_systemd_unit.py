import configparser
from pathlib import Path

from gradmesh.errors import DivergenceError, GradmeshError, InputError


def test_unit_restarts_without_a_limit_except_after_divergence():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(Path(__file__).parents[2] / "examples/deployment/gradmesh@.service")
    exit_codes = set(map(int, unit["Service"]["RestartPreventExitStatus"].split()))
    assert exit_codes == {DivergenceError.exit_code}
    assert exit_codes.isdisjoint({GradmeshError.exit_code, InputError.exit_code})
    assert unit["Unit"]["StartLimitIntervalSec"] == "0"
