import json

from gradmesh.worker import event_log


def test_the_log_is_bounded_and_repeated_warnings_are_omitted(tmp_path, monkeypatch):
    monkeypatch.setattr(event_log, "MAX_LOG_FILE_BYTES", 2000)
    log = event_log.EventLog(tmp_path, 3)
    for _ in range(200):
        log.write_event("reset", "100% of a\nmessage")
    for peer in [1, 2] * 50:
        log.write_peer_warning("link_failure", peer, f"worker {peer}")
    log.write_peer_warning("link_failure", 1, "revoked")
    log.close()

    paths = sorted(tmp_path.iterdir(), reverse=True)
    assert [path.stat().st_size <= 2000 for path in paths] == [True, True]
    events = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    expected = ["100% of a\nmessage", "worker 1", "worker 2", "revoked"]
    assert [event["message"] for event in events[-4:]] == expected


def test_lines_that_a_power_loss_tore_are_removed(tmp_path):
    intact_line = b'{"message":"intact"}\n'
    paths = [tmp_path / "events.jsonl.1", tmp_path / "events.jsonl"]
    paths[0].write_bytes(intact_line + bytes(512))
    paths[1].write_bytes(b'{"mess' + bytes(512) + b'age":"hole"}\n' + intact_line + b'{"message":')
    log = event_log.EventLog(tmp_path, 3)
    log.write_event("start", "new")
    log.close()
    events = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    assert [event["message"] for event in events] == ["intact", "intact", "new"]
