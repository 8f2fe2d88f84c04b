"""Parameters that several commands share."""

from pathlib import Path
from typing import Annotated

from typer import Argument, Option

JobPath = Annotated[Path, Argument(metavar="JOB", help="The job file.")]
RunOrKit = Annotated[Path, Argument(metavar="RUN", help="A run directory, or a kit.")]
FaultsPath = Annotated[Path | None, Option("--faults", help="A TOML file of faults to inject.")]
IsJson = Annotated[bool, Option("--json", help="Print one JSON object.")]
StatisticsDirectory = Annotated[
    Path | None,
    Option("--statistics", help="A directory of `statistics` files to use instead of the shards."),
]
KitsPath = Annotated[
    Path, Argument(metavar="KITS", help="The output directory of `provision` or `train`.")
]
