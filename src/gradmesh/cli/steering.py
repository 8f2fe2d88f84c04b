"""The commands that change the settings of a job, end it, or return it to a checkpoint."""

import tomllib
from typing import Annotated

import typer
from typer import Argument, Option

from gradmesh.cli import output
from gradmesh.cli.members import deliver_change
from gradmesh.cli.parameters import IsJson, KitsPath, RunOrKit
from gradmesh.errors import InputError

app = typer.Typer()


@app.command("set")
def run_set_command(
    path: KitsPath,
    assignments: Annotated[
        list[str] | None,
        Argument(metavar="[KEY=VALUE]...", help="Such as training.learning_rate=0.01."),
    ] = None,
) -> None:
    """Change settings of a job in one round everywhere. Without a KEY, list them."""
    from gradmesh.client.steering import change_settings, get_settings

    if not assignments:
        for key, value in get_settings(path).items():
            print(f"{key} = {_format_value(value)}")
        return
    values = dict(map(_parse_assignment, assignments))
    if len(values) < len(assignments):
        raise InputError("a KEY is named twice; give each one value")
    changes = change_settings(path, values)
    for key, (old, new) in changes.items():
        previous = "unchanged" if old == new else f"was {_format_value(old)}"
        print(f"{key} = {_format_value(new)} ({previous})")
    deliver_change(path)


def _parse_assignment(text: str) -> tuple[str, object]:
    """A value is TOML, or else a string, because a shell removes the quotes of "30d"."""
    key, _, value = map(str.strip, text.partition("="))
    if not (key and value):
        raise InputError(f"{text!r} is not KEY=VALUE; write, say, training.learning_rate=0.01")
    try:
        return key, tomllib.loads(f"value = {value}")["value"]
    except tomllib.TOMLDecodeError:
        return key, value


def _format_value(value: object) -> str:
    return "none" if value is None else f"{value:.6g}" if isinstance(value, float) else str(value)


@app.command("finish")
def run_finish_command(path: KitsPath) -> None:
    """Decay the learning rate over training.decay_rounds, and then end the job."""
    from gradmesh.client.steering import finish_job

    if round_count := finish_job(path):
        print(f"the job will decay its learning rate, and end within {round_count} rounds")
        deliver_change(path)
    else:
        print("the job has already finished")


@app.command("checkpoints")
def run_checkpoints_command(path: RunOrKit, is_json: IsJson = False) -> None:
    """List the retained checkpoints of a job."""
    from gradmesh.client.checkpoints import list_checkpoints

    checkpoints = list_checkpoints(path)
    if is_json:
        output.print_json(checkpoints)
    else:
        rows = [
            [c.round, c.position, c.size, c.digest[:16], c.index, "yes" if c.is_discarded else "no"]
            for c in checkpoints
        ]
        output.print_table([["round", "position", "bytes", "digest", "index", "discarded"], *rows])


@app.command("restore")
def run_restore_command(
    path: KitsPath,
    round_number: Annotated[
        int | None, Option("--round", min=0, help="One that `checkpoints` lists.")
    ] = None,
    index: Annotated[
        int | None, Option(min=0, help="Its index instead, if no worker runs.")
    ] = None,
) -> None:
    """Continue an unfinished job from a checkpoint, and discard all later training."""
    from gradmesh.client.members import restore_checkpoint

    restore_checkpoint(path, round_number, index=index)
    name = f"of round {round_number}" if index is None else f"with index {index}"
    print(f"the job will continue from the checkpoint {name}")
    deliver_change(path)
