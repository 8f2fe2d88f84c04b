from gradmesh.protocol import Location
from gradmesh.storage.store import DiskStore


def list_records(store):
    return [bytes(record) for _, record in store.iterate_records()]


def append_record(store, record, is_new_segment=False):
    last = max((location for location, _ in store.iterate_records()), default=Location(-1, 0))
    if is_new_segment or last.segment < 0:
        store.append_record(Location(last.segment + 1, 0), record)
    else:
        store.append_record(Location(last.segment, last.ordinal + 1), record)


def create_store(disk, *segments, counter=None):
    store = DiskStore(disk, counter)
    for records in segments:
        for ordinal, record in enumerate(records):
            append_record(store, record, is_new_segment=not ordinal)
    return store
