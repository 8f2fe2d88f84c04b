"""`check` predicts what the busiest link between two sites carries."""

from collections import Counter

import pytest

import gradmesh
from gradmesh.provisioning.traffic import list_transfers
from tests.protocol.cluster import create_simulator, get_head_index, run_to_position
from tests.protocol.test_vector_copies import create_large_settings, get_vector, record_messages

SITES = (
    '[[sites]]\nname = "neutral"\nworkers = 1\ndials = ["neutral"]\n'
    '[[sites]]\nname = "closed"\nworkers = 2\ndials = ["neutral"]\n'
)


@pytest.mark.parametrize("topology", ["six_sites", "neutral_zone", "chain"])
def test_each_link_carries_the_predicted_vectors(topology):
    simulator = create_simulator(topology, settings=create_large_settings())
    run_to_position(simulator, 10)
    records, first_index = record_messages(simulator), get_head_index(simulator)
    run_to_position(simulator, 40)
    election, round_count = (
        simulator.workers[0].node.election,
        get_head_index(simulator) - first_index,
    )
    sites = {index: member.site for index, member in election.roster.members.items()}
    counts = Counter(
        (sites[sender], sites[receiver])
        for sender, receiver, message in records
        if sites[sender] != sites[receiver] and (vector := get_vector(message)) and vector.share
    )
    transfers = list_transfers(election.roster, election.term, has_large_vectors=True)
    actual = {
        link: count / round_count for link, count in counts.items() if 2 * count > round_count
    }
    assert actual == pytest.approx(Counter(item[:2] for item in transfers), rel=0.2)


def write_job(workspace, tables, key_count):
    """The two shards with rows have no key in common."""
    workspace.write_file("shards/0.csv", "x,key,label\n")
    for index in (1, 2):
        rows = (f"{i % 7},k{index}_{i % key_count},{i // 3 % 2}\n" for i in range(5 * key_count))
        workspace.write_file(f"shards/{index}.csv", "x,key,label\n" + "".join(rows))
    return workspace.write_file("job.toml", f'[data]\nshards = "shards/*"\n{tables}\n{SITES}')


def test_dense_model_has_a_byte_for_each_parameter(workspace):
    job_path = write_job(workspace, '[model]\nkind = "mlp"\nhidden_sizes = [1000, 1000]', 4)
    plan, layout = gradmesh.check_job(job_path)
    link = layout.busiest_link
    assert (link.vector_count, link.is_upper_bound) == (2, False)
    assert link.byte_count == pytest.approx(2 * plan.parameter_count, rel=0.02)
    expected = f"busiest link: 2 vectors, {link.byte_count / 1e6:.3f} MB, in each round from"
    assert expected in workspace.run("check", "job.toml")


def test_sparse_table_counts_the_distinct_keys_of_a_round(workspace):
    tables = '[model]\nkind = "mlp"\nembedding_size = 64\nhidden_sizes = [1]\n'
    job_path = write_job(
        workspace, f"{tables}[training]\nlocal_steps = 1\nbatch_size = 20000", 40_000
    )
    link = gradmesh.check_job(job_path)[1].busiest_link
    assert (link.source, link.destination, link.is_upper_bound) == ("neutral", "closed", False)
    # Each key has 5 rows, of which a round has a tenth. A table row has 64 values of 4 bits.
    assert link.byte_count == pytest.approx(2 * 80_000 * (1 - 0.9**5) * 34, rel=0.05)
    for index in range(3):
        gradmesh.write_statistics(job_path, f"shards/{index}.csv", f"statistics/{index}.json")
    bound = gradmesh.check_job(job_path, "statistics")[1].busiest_link
    assert bound.is_upper_bound
    assert bound.byte_count == pytest.approx(2 * 40_000 * 34, rel=0.05)
