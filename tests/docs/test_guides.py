"""Runs the `sh` blocks of each page in order, in one shell, in an empty directory.

A block is not run if the line before it is `<!-- not run: REASON -->`, if it has a placeholder such
as `KIT`, or if it starts a benchmark. Its gradmesh commands and options must still exist.
"""

import importlib.util
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import typer

from gradmesh.cli.main import app
from tests.workspace import TIMEOUT_SECONDS

REPOSITORY = Path(__file__).parents[2]
PAGES = [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/*.md"))]
# It has a test of its own.
TUTORIAL = REPOSITORY / "docs/tutorial.md"
BLOCK = re.compile(r"^(<!-- not run: .+ -->\n+)?```(?:sh|bash)\n((?s:.*?))^```", re.MULTILINE)
NOT_RUNNABLE = re.compile(r" (JOB|RUN|KITS?|SHARD|STATE|MODEL|DATA)\b|benchmarks/")
LOOPBACK_ADDRESS = re.compile(r"127\.0\.0\.1:\d+")


def extract_script(text):
    blocks = BLOCK.findall(text)
    return "".join(block for marker, block in blocks if not (marker or NOT_RUNNABLE.search(block)))


def run_script(workspace, script, timeout_seconds=2 * TIMEOUT_SECONDS):
    """Return the exit code and the output. Loopback ports are replaced by unused ones."""
    shutil.copytree(REPOSITORY / "examples", workspace.path / "examples")
    addresses = sorted(set(LOOPBACK_ADDRESS.findall(script)))
    replacements = dict(zip(addresses, workspace.reserve_addresses(len(addresses)), strict=True))
    script = LOOPBACK_ADDRESS.sub(lambda match: replacements[match[0]], script)
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    output_path = workspace.path / "output.txt"
    with output_path.open("wb") as output:
        process = subprocess.run(
            ["bash", "-euxo", "pipefail", "-c", script],
            cwd=workspace.path,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            timeout=timeout_seconds,
        )
    return process.returncode, output_path.read_text()


def find_unknown_words(text):
    """Return the subcommands and options of gradmesh commands in `text` that do not exist."""
    unknown = []
    for line in re.findall(r"gradmesh ([^#&;|\n]+)", text.replace("\\\n", " ")):
        command, words = typer.main.get_command(app), line.split()
        while words and words[0] in getattr(command, "commands", ()):
            command = command.commands[words.pop(0)]
        if hasattr(command, "commands") and words and not words[0].startswith("-"):
            unknown.append(words[0])
        options = {"--help"}.union(*(parameter.opts for parameter in command.params))
        unknown += [word for word in words if word.startswith("--") and word not in options]
    return unknown


@pytest.mark.parametrize(
    "page",
    [page for page in PAGES if page != TUTORIAL and extract_script(page.read_text())],
    ids=lambda page: page.name,
)
def test_commands_of_the_page_succeed(workspace, page):
    exit_code, output = run_script(workspace, extract_script(page.read_text()))
    assert exit_code == 0 and "Traceback" not in output, output


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_commands_and_benchmarks_of_the_page_exist(page):
    commands = "".join(block for _, block in BLOCK.findall(page.read_text()))
    assert find_unknown_words(commands) == []
    for name in re.findall(r"benchmarks/[\w/]+\.py", page.read_text()):
        assert (REPOSITORY / name).exists()
    for name in re.findall(r"python -m ([\w.]+)", page.read_text()):
        assert importlib.util.find_spec(name), name


@pytest.mark.parametrize("page", [*PAGES, REPOSITORY / "CHANGELOG.md"], ids=lambda page: page.name)
def test_links_of_the_page_have_targets(page):
    for name, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", page.read_text()):
        target = page.parent / (name or page.name)
        assert target.exists()
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text().lower(), re.MULTILINE)
            assert anchor in [re.sub(r"[^\w -]", "", text).replace(" ", "-") for text in headings]


def test_commands_of_the_deployment_examples_exist():
    directory = REPOSITORY / "examples/deployment"
    (unit_command,) = re.findall(
        r"bin/(gradmesh .*\\\n.*)", (directory / "gradmesh@.service").read_text()
    )
    (arguments,) = re.findall(r"command: \[(.*)\]", (directory / "compose.yaml").read_text())
    assert find_unknown_words(f"{unit_command}\ngradmesh {arguments.replace(',', '')}") == []


def test_wrong_commands_are_detected(workspace):
    text = (
        "<!-- not run: a test -->\n```sh\nexit 0\n```\n```sh\ngradmesh audit missing\ntrue\n```\n"
    )
    assert run_script(workspace, extract_script(text))[0] == 2
    assert find_unknown_words("gradmesh members alow\ngradmesh stop KIT --now") == ["alow", "--now"]
