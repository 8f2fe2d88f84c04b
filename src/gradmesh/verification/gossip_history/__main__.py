"""`python -m gradmesh.verification.gossip_history DIRECTORY...`"""

from pathlib import Path
from typing import Annotated

import typer

from gradmesh.errors import InputError
from gradmesh.verification.gossip_history.checker import check_history


def check_directories(
    directories: Annotated[list[Path], typer.Argument(help="Earlier machines first.")],
    damaged_disk: Annotated[
        list[int] | None, typer.Option(help="A worker whose disk the test damaged. Repeatable.")
    ] = None,
    expect_delivery: Annotated[
        bool, typer.Option(help="The job finished with all members in contact.")
    ] = False,
) -> None:
    """Check recorded histories. Exit with 1 on a violation, and with 2 on bad input."""
    try:
        report = check_history(
            directories, damaged_disks=damaged_disk or (), expect_delivery=expect_delivery
        )
    except InputError as error:
        typer.echo(error, err=True)
        raise typer.Exit(2) from error
    typer.echo(report)
    raise typer.Exit(0 if report.passed else 1)


if __name__ == "__main__":
    typer.run(check_directories)
