"""The clock of a worker on an overloaded machine."""

from types import SimpleNamespace

import pytest

from gradmesh.worker import load

TICK_SECONDS = 0.24


@pytest.fixture
def measure_elapsed(tmp_path, monkeypatch):
    """Return a function that runs one real second, with a given wait before each time slice."""
    path, state = tmp_path / "schedstat", SimpleNamespace(now=0.0, wait=0, count=0)
    monkeypatch.setattr(load, "_SCHEDULER_STATISTICS_PATH", path)
    monkeypatch.setattr(load, "time", SimpleNamespace(monotonic=lambda: state.now))
    clock = load.DilatedClock(TICK_SECONDS)

    def run_second(delay_seconds):
        start = clock.read_time()
        state.now, state.count = state.now + 1, state.count + 10
        state.wait += round(10 * delay_seconds * 1e9)
        path.write_text(f"{state.count} {state.wait} {state.count}")
        return clock.read_time() - start

    return run_second


def test_the_clock_keeps_real_time_while_waits_are_short(measure_elapsed):
    assert measure_elapsed(0.009) == pytest.approx(1)


def test_the_clock_slows_down_at_once_and_recovers_gradually(measure_elapsed):
    assert measure_elapsed(0.1) == pytest.approx(0.1)
    rates = [measure_elapsed(0) for _ in range(12)]
    assert rates == pytest.approx(sorted(rates))
    assert rates[0] < 0.2
    assert rates[-1] == pytest.approx(1)


@pytest.mark.parametrize(("workers_per_core", "expected"), [(3, 1), (12, 1), (30, 2.5)])
def test_the_clock_of_many_workers_is_slow_before_any_wait(
    measure_elapsed, workers_per_core, expected
):
    clock = load.DilatedClock(TICK_SECONDS, workers_per_core)
    measure_elapsed(0)
    clock.read_time()
    assert clock.dilation == pytest.approx(expected)
