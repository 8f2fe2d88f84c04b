"""A flipped bit in a JSON record gives a lost record, and never another one."""

from pathlib import Path

from gradmesh.client.reported_rounds import merge_reported_rounds
from gradmesh.data.file_history import FileHistory, list_file_versions
from gradmesh.provisioning.shard_identity import ShardRecord, _read_record, save_shard_record


def flip_each_bit(path):
    content = path.read_bytes()
    for bit_index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit_index).to_bytes(len(content)))
        yield


def test_a_damaged_shard_record_is_intact_or_empty(tmp_path):
    record = ShardRecord(b"/data/shard", shard_id="id", signed_digest="0123abcd", volume_id=17)
    save_shard_record(tmp_path, record)
    assert _read_record(tmp_path) == record

    records = {_read_record(tmp_path) for _ in flip_each_bit(tmp_path / "shard-identity.json")}

    assert records <= {record, ShardRecord()}


def test_a_damaged_file_history_is_intact_or_empty(tmp_path):
    Path(shard := tmp_path / "shard").mkdir()
    (shard / "a.csv").write_text("label\n1\n")
    files = list_file_versions(shard).files
    FileHistory(path := tmp_path / "shard-files.json").record_files(12, files, {}, frozenset())
    assert FileHistory(path).get_files(12) == frozenset(files)

    for _ in flip_each_bit(path):
        history = FileHistory(path)
        actual = history.last_change_step_index, history.get_files()
        assert actual in ((12, frozenset(files)), (0, frozenset()))


def test_damaged_outbound_rounds_are_replaced(tmp_path, caplog):
    merge_reported_rounds(tmp_path, rounds := {4: 58, 5: 157})

    for _ in flip_each_bit(tmp_path / "outbound-rounds.json"):
        caplog.clear()
        assert merge_reported_rounds(tmp_path, rounds) == rounds
        assert merge_reported_rounds(tmp_path, {4: 1, 5: 1}) == rounds
        assert len(caplog.records) == 1


def test_outbound_rounds_of_release_0_6_0_have_no_checksum(tmp_path):
    (tmp_path / "outbound-rounds.json").write_text('{"4":58,"5":157}')
    assert merge_reported_rounds(tmp_path, {4: 59, 5: 1}) == {4: 59, 5: 157}
