import re
import tomllib
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).parents[1]


def test_the_package_has_the_version_of_the_newest_changelog_section():
    project = tomllib.loads((ROOT_DIRECTORY / "pyproject.toml").read_text())["project"]
    sections = re.findall(r"^## (.+)", (ROOT_DIRECTORY / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert project["version"] == sections[0]
