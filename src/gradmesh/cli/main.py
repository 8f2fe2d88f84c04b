"""The `gradmesh` command. Each command imports what it needs, so that `--help` is fast."""

import atexit
import gc
import os
import sys
from functools import partial
from typing import Annotated, Any

import typer
from typer.core import TyperGroup

from gradmesh.cli import deployment, inspection, members, models, steering, training
from gradmesh.cli.parameters import ProxyUrl
from gradmesh.cli.streams import enable_utf8
from gradmesh.data.pandas_import import allow_pandas_import, block_pandas_import
from gradmesh.errors import GradmeshError, InputError, report_file_errors
from gradmesh.threads import exit_if_blocked

# Most of their objects are imported modules, on which the collector spends 0.1 s in vain.
_QUERY_COMMANDS = ("status", "audit", "checkpoints", "set", "finish", "restore", "stop")
_QUERY_COLLECTION_THRESHOLD = 100_000


class _ErrorReportingGroup(TyperGroup):
    def invoke(self, ctx: Any) -> Any:
        try:
            with report_file_errors():
                result = super().invoke(ctx)
        except GradmeshError as error:
            message, exit_code = str(error), error.exit_code
        except UnicodeEncodeError as error:
            if error.encoding == "utf-8":
                raise
            message = f"the locale's encoding cannot represent {error.object!a}; set PYTHONUTF8=1"
            exit_code = InputError.exit_code
        else:
            exit_if_blocked(0)
            return result
        print(f"error: {message}", file=sys.stderr)
        exit_if_blocked(exit_code)
        raise typer.Exit(exit_code)


app = typer.Typer(
    cls=_ErrorReportingGroup,
    no_args_is_help=True,
    add_completion=False,
    rich_markup_mode=None,
    pretty_exceptions_enable=False,
)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"gradmesh {version('gradmesh')}")
        raise typer.Exit


@app.callback()
def configure_process(
    context: typer.Context,
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version and exit.")
    ] = False,
    proxy_url: ProxyUrl = None,
) -> None:
    """Train one model on private shards, with no central server.

    Exit codes: 0 success, 1 failed run or audit, 2 bad input, 3 incomplete audit, 4 divergence.
    """
    enable_utf8()
    # OpenBLAS would start a thread for each core when NumPy is imported.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    block_pandas_import()
    context.call_on_close(allow_pandas_import)
    # The interpreter's shutdown would otherwise search all objects for cycles, several times.
    atexit.register(gc.freeze)
    if context.invoked_subcommand in _QUERY_COMMANDS:
        context.call_on_close(partial(gc.set_threshold, *gc.get_threshold()))
        gc.set_threshold(_QUERY_COLLECTION_THRESHOLD)


for _commands in (training, inspection, models, deployment, steering):
    app.add_typer(_commands.app)
app.add_typer(members.app, name="members")
