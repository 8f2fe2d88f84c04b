"""What `check` and `provision` make of a job."""

import pytest

import gradmesh
from gradmesh.protocol import Member, Site
from gradmesh.provisioning.topology import create_fixed_membership
from gradmesh.provisioning.tree_layout import analyze_layout


def analyze_sites(**sites):
    """Each site has its worker count and the sites that it dials."""
    dialed = {name for _, dials in sites.values() for name in dials}
    names = [name for name, (count, _) in sites.items() for _ in range(count)]
    membership = create_fixed_membership(
        [Site(name, tuple(dials)) for name, (_, dials) in sites.items()],
        [Member(index, name, name in dialed) for index, name in enumerate(names)],
    )
    return analyze_layout(membership, 0, [1.0] * len(names))


def test_a_site_with_an_aggregator_exchanges_two_vectors():
    layout = analyze_sites(a=(2, "a"), b=(20, "ab"), c=(20, "ac"), d=(20, "a"))
    assert (layout.candidates, layout.quorum_size, layout.depth) == ((0, 1), 33, 2)
    assert (layout.cross_site_vectors, layout.sites_without_aggregator) == (44, {"d": 40})


@pytest.mark.parametrize(
    ("sites", "expected_workers", "expected_sites"),
    [
        ({"a": (1, "a")}, (0,), "a"),
        ({"a": (2, "a")}, (0,), "a"),
        ({"a": (2, "ab"), "b": (2, "ab")}, (), "a"),
        ({"a": (2, "abc"), "b": (2, "abc"), "c": (2, "abc")}, (), ""),
        ({"a": (1, "a"), "b": (3, "ab"), "c": (3, "ac")}, (0,), "a"),
        ({"a": (2, "a"), "b": (1, "ab"), "c": (2, "bc"), "d": (2, "cd")}, (2,), "abc"),
    ],
)
def test_the_layout_names_each_loss_that_stops_training(sites, expected_workers, expected_sites):
    layout = analyze_sites(**sites)
    assert (layout.critical_workers, layout.critical_sites) == (
        expected_workers,
        (*expected_sites,),
    )


def test_check_accepts_a_short_job_on_a_chain_of_sites(workspace):
    dials = {"a": ["a"], "b": ["a"], "c": ["b"], "d": ["c"]}
    sites = "".join(f'[[sites]]\nname = "{n}"\nworkers = 2\ndials = {dials[n]}\n' for n in dials)
    workspace.create_weight_job([2] * 8, 20, f"local_steps = 200\n{sites}")
    output = workspace.run("check", "job.toml")
    assert "candidates: workers 0-1 " in output
    assert "site d has no worker that its own workers can dial, so 4 vectors" in output
    assert "sites whose loss alone stops training: a, b" in output
    assert gradmesh.check_job("job.toml")[0].manifest.create_protocol_settings().rounds == 20
