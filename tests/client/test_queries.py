import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from gradmesh.client import queries
from gradmesh.client.queries import query_all_workers, query_workers
from gradmesh.worker.query_handler import Query

KIT = SimpleNamespace(manifest=SimpleNamespace(create_hello=lambda: None), credentials=None)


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
    assert list_indexes(result) == asked_indexes == list(range(0, 600, 6))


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
