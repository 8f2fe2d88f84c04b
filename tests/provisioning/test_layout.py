"""What `check` and `provision` make of a job."""

import itertools

import pytest

import gradmesh
from gradmesh.protocol import Member, Roster, Site, create_mask
from gradmesh.provisioning.site_graph import SiteGraph
from gradmesh.provisioning.topology import create_fixed_membership
from gradmesh.provisioning.tree_layout import analyze_layout


def create_roster(**sites):
    """Each site has its worker count and the sites that it dials."""
    dialed = {name for _, dials in sites.values() for name in dials}
    names = [name for name, (count, _) in sites.items() for _ in range(count)]
    membership = create_fixed_membership(
        [Site(name, tuple(dials)) for name, (_, dials) in sites.items()],
        [Member(index, name, name in dialed) for index, name in enumerate(names)],
    )
    return Roster(membership, 0)


def analyze_sites(**sites):
    roster = create_roster(**sites)
    return analyze_layout(roster, [1.0] * len(roster.members))


def test_a_site_with_an_aggregator_exchanges_two_vectors():
    layout = analyze_sites(a=(2, "a"), b=(20, "ab"), c=(20, "ac"), d=(20, "a"))
    assert (layout.candidates, layout.quorum_size, layout.depth) == ((0, 1), 33, 2)
    assert layout.sites_without_aggregator == {"d": 40}
    # The leader sends its 24 inputs to each of 6 co-signers in other sites.
    assert layout.cross_site_vectors == 44 + 6 * 24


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
    assert "without any 1 of the workers\ntolerated attackers: 0" in output
    assert gradmesh.check_job("job.toml")[0].manifest.create_protocol_settings().rounds == 20


@pytest.mark.parametrize(
    ("sites", "expected_absences", "expected_attackers"),
    [
        ({"a": (7, "a")}, 3, 0),
        (dict.fromkeys("abcde", (1, "abcde")), 2, 0),
        ({"a": (4, "a"), "b": (2, "a"), "c": (7, "b")}, 1, 0),
        ({"a": (1, "a"), "b": (30, "ab")}, 0, 1),
        ({"a": (3, "a"), "b": (20, "ab"), "c": (20, "ac")}, 2, 2),
    ],
)
def test_no_loss_of_the_tolerated_size_stops_training(sites, expected_absences, expected_attackers):
    roster, layout = create_roster(**sites), analyze_sites(**sites)
    assert layout.tolerated_absences == expected_absences
    assert layout.tolerated_attackers == expected_attackers
    for count in (expected_absences, expected_absences + 1):
        masks = map(create_mask, itertools.combinations(roster.members, count))
        assert all(map(SiteGraph(roster).can_train_without, masks)) == (count == expected_absences)


def test_cosigners_lower_the_tolerated_absences_below_those_of_a_quorum():
    layout = analyze_sites(a=(100, "a"))
    assert 25 < layout.tolerated_absences < 100 - layout.quorum_size


@pytest.mark.parametrize(
    ("member_count", "weights", "expected"),
    [(40, [0.1] * 40, 2), (40, [1] * 38, 1), (20, [1] * 18, 0), (40, [4] + [1] * 39, 0)],
)
def test_tolerated_attackers_have_at_most_5_percent_of_the_weight(member_count, weights, expected):
    members = [Member(index, "a") for index in range(member_count)]
    roster = Roster(create_fixed_membership([Site("a", ("a",))], members), 0)
    assert analyze_layout(roster, weights).tolerated_attackers == expected
