"""The commands that list a job's checkpoints and continue from one."""

from typing import Annotated

import typer
from typer import Option

from gradmesh.cli import output
from gradmesh.cli.members import run_deliver_command
from gradmesh.cli.parameters import IsJson, KitsPath, RunOrKit

app = typer.Typer()


@app.command("checkpoints")
def run_checkpoints_command(path: RunOrKit, is_json: IsJson = False) -> None:
    """List the retained checkpoints of a job."""
    from gradmesh.client.checkpoints import list_checkpoints

    checkpoints = list_checkpoints(path)
    if is_json:
        output.print_json(checkpoints)
    else:
        rows = [
            [c.round, c.position, c.size, c.digest[:16], "yes" if c.is_discarded else "no"]
            for c in checkpoints
        ]
        output.print_table([["round", "position", "bytes", "digest", "discarded"], *rows])


@app.command("restore")
def run_restore_command(
    path: KitsPath,
    round_number: Annotated[int, Option("--round", min=0, help="One that `checkpoints` lists.")],
) -> None:
    """Continue an unfinished job from a checkpoint, and discard all later training."""
    from gradmesh.client.members import restore_checkpoint

    restore_checkpoint(path, round_number)
    print(f"the job will continue from the checkpoint of round {round_number}")
    run_deliver_command(path)
