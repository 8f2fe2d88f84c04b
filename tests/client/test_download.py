import random
import threading
import time
from types import SimpleNamespace

from gradmesh.client import download
from gradmesh.protocol import CheckpointStatus, compute_digest
from gradmesh.transport.errors import LinkError

STRIPE_BYTES = 10
CONTENT = random.Random(0).randbytes(20 * STRIPE_BYTES + 3)


def download_content(monkeypatch, alter_stripe=lambda _, stripe: stripe, size=None):
    """Five workers list the checkpoint. Return its bytes, and the worker of each request."""
    requested_indexes = []

    def fetch_stripe(_, index, address, request):
        requested_indexes.append(index)
        return alter_stripe(index, CONTENT[request.offset :][:STRIPE_BYTES])

    checkpoint = CheckpointStatus(1, 1, 1, size or len(CONTENT), compute_digest(CONTENT))
    monkeypatch.setattr(download, "_wait_for_checkpoint", lambda _: (checkpoint, range(5), None))
    monkeypatch.setattr(download, "fetch_stripe", fetch_stripe)
    monkeypatch.setattr(download, "decode_checkpoint", bytes)
    monkeypatch.setattr(download, "STRIPE_BYTES", STRIPE_BYTES)
    monkeypatch.setattr(download, "_RETRY_SECONDS", 0)
    cluster = SimpleNamespace(
        kit=None,
        get_addresses=lambda: dict.fromkeys(range(5)),
        job=SimpleNamespace(network=SimpleNamespace(link_timeout_seconds=1)),
    )
    return download.download_checkpoint(cluster)[0], requested_indexes


def test_three_requests_are_open_at_once(monkeypatch):
    def wait_for_others(_, stripe):
        barrier.wait(timeout=60)
        return stripe

    barrier = threading.Barrier(3)
    assert download_content(monkeypatch, wait_for_others) == (CONTENT, [0] * 21)


def test_a_link_that_carries_only_one_request_in_time_suffices(monkeypatch):
    def fail_if_shared(index, stripe):
        if not index or not lock.acquire(blocking=False):
            raise LinkError("timeout")
        time.sleep(0.005)
        lock.release()
        return stripe

    lock = threading.Lock()
    content, indexes = download_content(monkeypatch, fail_if_shared)
    assert (content, indexes[-21:]) == (CONTENT, [1] * 21)


def test_a_false_size_allocates_nothing(monkeypatch):
    assert download_content(monkeypatch, size=2**60)[0] == CONTENT
