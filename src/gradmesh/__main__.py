"""`python -m gradmesh` is the `gradmesh` command."""

from gradmesh.cli.main import app

app(prog_name="gradmesh")
