"""Parameters that several commands share."""

import os
from pathlib import Path
from typing import Annotated

from typer import Argument, BadParameter, Option

from gradmesh.errors import InputError


def _select_proxy(url: str | None) -> None:
    if url is not None:
        from gradmesh.proxies import PROXY_VARIABLE, parse_proxy

        try:
            parse_proxy(url, "the URL")
        except InputError as error:
            raise BadParameter(str(error)) from None
        os.environ[PROXY_VARIABLE] = url


ProxyUrl = Annotated[
    str | None,
    Option(
        "--proxy",
        metavar="URL",
        callback=_select_proxy,
        help="Dial workers through this HTTP CONNECT proxy. By default, that of https_proxy.",
    ),
]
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
