"""A command gets the answers of a large site through a few of its workers."""

import asyncio
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gradmesh.client import queries, relays, worker_groups
from gradmesh.client.cluster import open_cluster
from gradmesh.protocol import decode_statement
from gradmesh.transport.control import query_worker
from gradmesh.worker.query_handler import Query, SignedAnswer
from gradmesh.worker.signer import decode_envelopes
from tests.worker.test_restored_amendments import start_job, stop_workers

FORGED_ROUND = 10**9


def forge_rounds(reply):
    def forge_round(envelope):
        signed = decode_statement(envelope.content, SignedAnswer)
        answer = replace(signed.answer, status=replace(signed.answer.status, round=FORGED_ROUND))
        return replace(envelope, content=msgspec.msgpack.encode(replace(signed, answer=answer)))

    return msgspec.msgpack.encode(list(map(forge_round, decode_envelopes(reply))))


def test_a_relay_saves_handshakes_and_can_only_omit_an_answer(workspace, monkeypatch):
    def query_job(alter_reply=lambda reply: reply):
        """Return the workers that have answered, and those that were asked without a relay."""

        async def query_relay(*arguments):
            replies.append(await query_worker(*arguments))
            return alter_reply(replies[-1])

        def query_directly(address, index, *arguments):
            direct_indexes.append(index)
            return query_worker(address, index, *arguments)

        direct_indexes = []
        monkeypatch.setattr(relays, "query_worker", query_relay)
        monkeypatch.setattr(queries, "query_worker", query_directly)
        result = queries.query_all_workers(cluster.kit, addresses, Query(attachment="none"), view)
        assert all(status.round != FORGED_ROUND for status in result.statuses)
        return sorted(status.index for status in result.statuses), sorted(direct_indexes)

    workers, cluster, replies = start_job(workspace, 3), open_cluster(Path("kits")), []
    addresses, view = cluster.get_addresses(), cluster.query_members().statuses[0]
    view = replace(view, members=[replace(member, state="training") for member in view.members])
    monkeypatch.setattr(queries, "_MAX_DIRECT_WORKER_COUNT", 0)
    monkeypatch.setattr(queries, "_MIN_IDLE_SECONDS", 60)
    monkeypatch.setattr(worker_groups.WorkerGroup, "split_indexes", lambda *_: [[0, 1, 2]])

    # On a loaded machine, a worker can miss the relay's timeout.
    assert any(query_job() == ([0, 1, 2], []) for _ in range(10))
    earlier_reply = replies[-1]
    for alter_reply in (forge_rounds, lambda _: earlier_reply, lambda _: b"", lambda _: b"\x90"):
        assert query_job(alter_reply) == ([0, 1, 2], [0, 1, 2])

    client = relays.RelayClient(cluster.kit, addresses, 60)
    monkeypatch.setattr(relays, "query_worker", query_worker)
    assert asyncio.run(client.fetch_answers([0, 0, -1, 99], lambda: None)).keys() == {0}

    stop_workers(workspace, workers[2:])
    answered_indexes, direct_indexes = query_job()
    assert answered_indexes == [0, 1] and 2 in direct_indexes
    stop_workers(workspace, workers[:2])


def test_the_parts_of_a_site_have_each_worker_once_and_several_relays():
    for size, expected_count in ((6, 4), (64, 4), (65, 5), (150, 10)):
        group = worker_groups.WorkerGroup(list(range(size)), is_reachable=True)
        parts = group.split_indexes(16)
        assert sorted(index for part in parts for index in part) == list(range(size))
        assert len(parts) == expected_count and max(map(len, parts)) <= 16
