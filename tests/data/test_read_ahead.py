import itertools
import threading

import pytest

from gradmesh.data.read_ahead import read_ahead


def test_items_and_then_the_error_arrive_in_order():
    items = read_ahead(6 // divisor for divisor in (7, 3, 2, 0, 1))
    assert list(itertools.islice(items, 3)) == [0, 2, 3]
    with pytest.raises(ZeroDivisionError):
        next(items)


def test_an_abandoned_iteration_has_read_one_more_item_and_leaves_no_thread():
    threads, counter = set(threading.enumerate()), itertools.count()
    items = read_ahead(counter)
    assert next(items) == 0
    items.close()
    assert next(counter) == 2
    assert set(threading.enumerate()) <= threads
