"""Input that still gives a wrong result. README.md lists it."""

import pytest
from sqlalchemy.orm import Session

from tests.data import table_writers as writers
from tests.data.rows import read_column


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the catalog records whether a commit succeeded"
)
def test_iceberg_metadata_of_a_failed_commit_is_not_read(tmp_path, monkeypatch):
    def lose_connection(_):
        raise ConnectionError

    table = writers.create_iceberg_table(tmp_path / "table")
    table.append(writers.create_rows(0, 3))
    with monkeypatch.context() as patch, pytest.raises(ConnectionError):
        patch.setattr(Session, "commit", lose_connection)
        table.append(writers.create_rows(3, 6))
    expected = table.refresh().scan().to_arrow()["row"].to_pylist()
    assert sorted(read_column(tmp_path / "table", "row")) == sorted(expected)


def test_a_successful_catalog_commit_changes_no_file_of_an_iceberg_table(tmp_path, monkeypatch):
    """So the table's directory cannot distinguish it from a failed commit."""

    def read_files():
        paths = (path for path in (tmp_path / "table").rglob("*") if path.is_file())
        return {path: (path.read_bytes(), path.stat().st_ctime_ns) for path in paths}

    def record_files(session, commit=Session.commit):
        files_before_commit.update(read_files())
        commit(session)

    files_before_commit, table = {}, writers.create_iceberg_table(tmp_path / "table")
    monkeypatch.setattr(Session, "commit", record_files)
    table.append(writers.create_rows(0, 3))
    assert read_files() == files_before_commit
    assert sorted(read_column(tmp_path / "table", "row")) == [0, 1, 2]
