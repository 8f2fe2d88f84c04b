"""The choice between the event loop and a thread."""

import asyncio
import threading
from types import SimpleNamespace

import pytest

from gradmesh.worker import executor, load

LIMIT_SECONDS = 0.005


@pytest.mark.parametrize(
    ("statistics", "limit_multiple", "is_inline"),
    [
        ("100 0 1", 0.5, True),
        ("100 0 1", 4, False),
        ("100 900 1", 4, True),
        ("100 900 1", 20, False),
        ("100 900000 1", 100, False),
        (None, 4, False),
    ],
)
def test_the_limit_grows_with_the_wait_for_a_processor(
    tmp_path, monkeypatch, statistics, limit_multiple, is_inline
):
    path, clock = tmp_path / "schedstat", SimpleNamespace(now=0.0)
    if statistics:
        path.write_text(statistics)
    monkeypatch.setattr(load, "_SCHEDULER_STATISTICS_PATH", path)
    monkeypatch.setattr(executor, "time", SimpleNamespace(monotonic=lambda: clock.now))

    def advance_clock():
        clock.now += limit_multiple * LIMIT_SECONDS
        return threading.current_thread() is threading.main_thread()

    async def submit_twice():
        calls, results = (
            executor.AdaptiveExecutor("test", LIMIT_SECONDS, load.LoadMeter()),
            asyncio.Queue(),
        )
        calls.submit(advance_clock, results.put_nowait)
        assert not await results.get()
        calls.submit(advance_clock, results.put_nowait)
        assert await results.get() == calls.is_inline == is_inline
        calls.close()

    asyncio.run(submit_twice())
