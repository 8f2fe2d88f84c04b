"""The commands that change the membership of a job."""

import shlex
from contextlib import suppress
from datetime import timedelta
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from gradmesh.cli.parameters import KitsPath
from gradmesh.errors import GradmeshError

app = typer.Typer(no_args_is_help=True, help="Change the members of a job, also in mid-run.")

_Index = Annotated[int, Argument(min=0, help="The worker's index.")]
_Indexes = Annotated[list[int] | None, Argument(min=0, help="The workers' indexes.")]
_Site = Annotated[str | None, Option("--site", help="Selects every worker of this site.")]
_DataPath = Annotated[Path | None, Option("--data", help="Its shard. A run needs it.")]


@app.command("add")
def run_add_command(
    path: KitsPath,
    site: Annotated[str | None, Option(help="Required if the job has several sites.")] = None,
    address: Annotated[
        str | None, Option(help="HOST:PORT. Without it, a deployed worker is outbound-only.")
    ] = None,
    data_path: _DataPath = None,
    statistics_path: Annotated[
        Path | None, Option("--statistics", help="Its `statistics` file, for row weighting.")
    ] = None,
) -> None:
    """Add a worker and write its kit."""
    from gradmesh.client.members import add_member

    index, kit_directory = add_member(
        path, site=site, address=address, data_path=data_path, statistics_path=statistics_path
    )
    print(f"added worker {index} with the kit {kit_directory}")
    deliver_change(path)


@app.command("update")
def run_update_command(
    path: KitsPath,
    index: _Index,
    data_path: _DataPath = None,
    statistics_path: Annotated[
        Path | None, Option("--statistics", help="The shard's new `statistics` file.")
    ] = None,
) -> None:
    """Sign a worker's shard again, after it was split or replaced."""
    from gradmesh.client.members import update_member

    update_member(path, index, data_path=data_path, statistics_path=statistics_path)
    deliver_change(path)


@app.command("remove")
def run_remove_command(path: KitsPath, indexes: _Indexes = None, site: _Site = None) -> None:
    """Remove workers from the objective. They exit once the others have continued."""
    from gradmesh.client.descriptions import describe_workers
    from gradmesh.client.members import remove_members

    print(f"removed {describe_workers(remove_members(path, indexes or (), site=site))}")
    deliver_change(path)


@app.command("revoke")
def run_revoke_command(path: KitsPath, indexes: _Indexes = None, site: _Site = None) -> None:
    """Remove workers and refuse their certificates."""
    from gradmesh.client.checkpoints import find_checkpoint_without
    from gradmesh.client.descriptions import describe_workers
    from gradmesh.client.members import remove_members

    # Checkpoint 0 is always retained, and a revocation must not depend on an answer.
    round_number: int | None = 0
    has_trained = True
    with suppress(GradmeshError):
        has_trained, checkpoint = find_checkpoint_without(path, indexes or (), site)
        round_number = checkpoint.round if checkpoint else None
    indexes = remove_members(path, indexes or (), site=site, action="revoke")
    if has_trained:
        command = shlex.join(["gradmesh", "restore", str(path), "--round", str(round_number)])
        remedy = f"To erase it before the job ends, with all training since: {command}"
        if round_number is None:
            remedy = "Every checkpoint has it, so only a new job is without it"
        print(f"the training of {describe_workers(indexes)} remains in the model. {remedy}")
    deliver_change(path)


@app.command("waive")
def run_waive_command(
    path: KitsPath,
    indexes: Annotated[list[int], Argument(min=0, help="The workers that the job waits for.")],
) -> None:
    """Let a waiting job continue. Rounds or a final model that only these workers have are lost."""
    from gradmesh.client.members import waive_workers

    waive_workers(path, indexes)
    print(f"the job may continue without the rounds that only workers {indexes} have")
    deliver_change(path)


@app.command("allow")
def run_allow_command(
    path: KitsPath,
    index: _Index,
    factor: Annotated[float, Argument(help="Multiplies the worker's influence limits.")],
) -> None:
    """Set the influence limit of an honest worker whose data is unusual."""
    from gradmesh.client.members import allow_member

    allow_member(path, index, factor)
    deliver_change(path)


@app.command("renew")
def run_renew_command(
    path: KitsPath,
    day_count: Annotated[int, Option("--days", min=1, max=3650, help="The lifetime.")] = 730,
) -> None:
    """Issue a new certificate for each member's key. Running workers load it by themselves."""
    from gradmesh.client.members import renew_certificates

    paths = renew_certificates(path, timedelta(days=day_count))
    print(*paths, sep="\n")
    print(f"renewed {len(paths)} certificates; copy each into the kit on its worker's machine")


@app.command("deliver")
def run_deliver_command(path: KitsPath) -> None:
    """Send the signed changes again, and wait until a quorum has logged them."""
    deliver_change(path, is_retry=True)


def deliver_change(path: Path, *, is_retry: bool = False) -> None:
    from gradmesh.client.authority import deliver_amendments

    if indexes := deliver_amendments(path, is_retry=is_retry):
        print(f"a quorum has logged the change, as workers {indexes} confirm")
    else:
        print("the change is stored in the run, and workers read it when they start")
