import asyncio
import math
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import pytest

from gradmesh.client import queries
from gradmesh.client.queries import query_all_workers, query_workers
from gradmesh.protocol import NetworkConfig
from gradmesh.worker.query_handler import Query

JOB = SimpleNamespace(apply_overrides=lambda _: SimpleNamespace(network=NetworkConfig()))
KIT = SimpleNamespace(
    manifest=SimpleNamespace(create_hello=lambda: None, job=JOB), credentials=None
)


class Status(msgspec.Struct):
    index: int


class Answer(msgspec.Struct):
    status: Status


def list_indexes(result):
    return sorted(answer.status.index for answer in result.answers)


def has_index_above(index):
    return lambda answers: any(answer.status.index > index for answer in answers)


@pytest.fixture
def asked_indexes(monkeypatch):
    """Each worker answers with its address, if set, or its index. Those from 600 on never do."""
    indexes = []

    async def answer_query(address, index, *_):
        indexes.append(index)
        await asyncio.sleep(index / 100_000 if index < 600 else 1e6)
        return msgspec.msgpack.encode(Answer(Status(index if address is None else address)))

    monkeypatch.setattr(queries, "query_worker", answer_query)
    monkeypatch.setattr(queries, "decode_answer", msgspec.msgpack.Decoder(Answer).decode)
    monkeypatch.setattr(queries, "_STRAGGLER_SECONDS", 1e6)
    return indexes


def test_query_of_a_large_cluster_does_not_wait_for_its_slowest_workers(asked_indexes):
    result = query_workers(KIT, dict.fromkeys(range(1080)), Query())
    assert asked_indexes == list(range(0, 1080, 120))
    assert list_indexes(result) == asked_indexes[:5]


def test_query_of_all_workers_waits_for_each(asked_indexes):
    result = query_all_workers(KIT, dict.fromkeys(range(0, 600, 6)), Query())
    assert list_indexes(result) == sorted(asked_indexes) == list(range(0, 600, 6))


def test_answer_with_the_index_of_another_worker_is_a_failure(asked_indexes):
    result = query_all_workers(KIT, {0: None, 1: 0}, Query())
    assert list_indexes(result) == [0]
    assert result.failures == ["Worker 1 sent an invalid answer: it has the index 0."]


def test_more_workers_are_asked_if_no_answer_is_conclusive(asked_indexes):
    result = query_workers(KIT, dict.fromkeys(range(9)), Query(), has_index_above(4))
    assert list_indexes(result) == list(range(9))


def test_a_distant_worker_is_awaited_until_an_answer_is_conclusive(asked_indexes, monkeypatch):
    monkeypatch.setattr(queries, "_STRAGGLER_SECONDS", 0)
    result = query_workers(KIT, dict.fromkeys([0, 599]), Query(), has_index_above(0))
    assert list_indexes(result) == [0, 599]


def query_sites(monkeypatch, delays, unreachable_indexes=()):
    """Sites have 300 indexes. `delays` has the seconds until each connection and its answer."""

    async def answer_query(_, index, *arguments):
        await asyncio.sleep(delays[index][0])
        arguments[-1]()
        await asyncio.sleep(delays[index][1])
        return msgspec.msgpack.encode(Answer(Status(index)))

    monkeypatch.setattr(queries, "query_worker", answer_query)
    monkeypatch.setattr(queries, "decode_answer", msgspec.msgpack.Decoder(Answer).decode)
    members = [
        SimpleNamespace(
            index=index,
            site=str(index // 300),
            state="unreachable" if index in unreachable_indexes else "training",
        )
        for index in delays
    ]
    view = SimpleNamespace(members=members, overrides={})
    return list_indexes(query_all_workers(KIT, dict.fromkeys(delays), Query(), view))


def test_sites_that_drop_connections_are_not_awaited_and_delay_no_other(monkeypatch):
    delays = dict.fromkeys(range(600), (math.inf, 0)) | dict.fromkeys(range(600, 900), (0, 0))
    assert query_sites(monkeypatch, delays) == list(range(600, 900))


def test_slow_workers_of_an_open_site_are_awaited(monkeypatch):
    assert query_sites(monkeypatch, {0: (0, 0), 1: (1.2, 0), 2: (0, 1.2)}) == [0, 1, 2]


def test_unreachable_workers_are_asked_but_not_awaited(monkeypatch):
    delays = {0: (0, 0), 1: (math.inf, 0), 2: (0, math.inf), 3: (0, 0)}
    assert query_sites(monkeypatch, delays, {1, 2, 3}) == [0, 3]


def test_a_site_is_awaited_while_a_host_name_is_being_resolved(monkeypatch):
    monkeypatch.setattr(queries, "has_pending_lookup", lambda: True)
    assert query_sites(monkeypatch, {0: (0, 0), 300: (1.2, 0)}) == [0, 300]


def test_status_and_audit_do_not_import_pyarrow():
    code = "import sys, gradmesh.cli.main, gradmesh.cli.watch; sys.exit('pyarrow' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
