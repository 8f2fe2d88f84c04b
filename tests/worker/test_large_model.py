"""Large models on real processes."""

import shutil
import socket
import threading
from contextlib import suppress

import pytest

from gradmesh.audit.replay import audit_durable_states
from gradmesh.client.states import read_durable_state
from gradmesh.provisioning.kit import read_membership
from gradmesh.provisioning.provision import provision_job
from gradmesh.provisioning.topology import parse_address
from gradmesh.storage.disk import DirectoryReader
from gradmesh.storage.segments import scan_log
from tests.workspace import ENDLESS_ROUNDS, HOLD_SECONDS, TRAIN, wait_until

# A share has two bytes for each parameter.
SHARE_BYTES = 80_000_000


class CuttingProxy:
    """Forwards TCP connections, and closes the first one that has uploaded half of a share."""

    def __init__(self, address, target_address):
        self.cut_count = self.uploaded_bytes = 0
        self._target = parse_address(target_address)
        self._listener = socket.create_server(parse_address(address))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self):
        with suppress(OSError):
            while client := self._listener.accept()[0]:
                threading.Thread(target=self._serve_client, args=(client,), daemon=True).start()

    def _serve_client(self, client):
        with suppress(OSError), client, socket.create_connection(self._target) as server:
            download = threading.Thread(target=self._copy_bytes, args=(server, client, False))
            download.start()
            self._copy_bytes(client, server, True)
            download.join()

    def _copy_bytes(self, source, destination, is_upload):
        with suppress(OSError):
            while data := source.recv(2**18):
                destination.sendall(data)
                if is_upload:
                    self.uploaded_bytes += len(data)
                    if not self.cut_count and self.uploaded_bytes > SHARE_BYTES // 2:
                        self.cut_count += 1
                        break
        for connection in (source, destination):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def test_a_push_of_40_million_parameters_is_applied_once_after_a_cut(workspace):
    public_address, private_address = workspace.reserve_addresses(2)
    tables = (
        "[network]\noutbound_only = [1]\n"
        f'[[sites]]\nname = "east"\nworkers = 2\naddresses = ["{public_address}"]\n'
    )
    job_path = workspace.create_weight_job([2, 2], ENDLESS_ROUNDS, tables)
    job_path.write_text(job_path.read_text().replace("MeanTrainer", "LargeTrainer"))
    provision_job(job_path, workspace.path / "kits")
    proxy = CuttingProxy(public_address, private_address)
    workers = [
        workspace.start(
            *("worker", f"kits/worker-{index}", "--data", f"shards/{index}.csv"),
            *("--state-directory", f"state/{index}", *options),
        )
        for index, options in enumerate([("--listen", private_address), ()])
    ]
    try:
        # One total is outstanding at a time, so the cut one has been applied by then.
        wait_until(lambda: proxy.uploaded_bytes > 3 * SHARE_BYTES, "three shares")
        for worker in reversed(workers):
            worker.terminate()
            workspace.finish(worker)
        states = {
            index: read_durable_state(workspace.path / f"state/{index}") for index in range(2)
        }
    finally:
        proxy.close()
        shutil.rmtree(workspace.path / "state", ignore_errors=True)

    assert proxy.cut_count == 1
    assert states[0].head.plan.get_cursor(1) > 0
    audit = audit_durable_states(states, read_membership(workspace.path / "kits", ()))
    assert (audit.relative_error, audit.violations, audit.altered_sums) == (0, (), ())
    # Worker 0 is a quorum, so it can take steps without worker 1, which has stopped first.
    has_missed_steps = states[0].head.ledger.workers["missed_count"][1] > 0
    assert audit.passed or (has_missed_steps and audit.missing_workers == (1,))


def test_a_sparse_model_has_a_short_log_that_resumes_and_exports(workspace):
    job_path = workspace.create_weight_job([2, 2], 200, "local_steps = 1\n")
    job_path.write_text(job_path.read_text().replace("MeanTrainer", "SparseTrainer"))
    workspace.set_step_seconds(HOLD_SECONDS)
    process = workspace.start(*TRAIN)
    workspace.wait_for_round(5)
    workspace.kill_everything()
    process.wait()
    workspace.set_step_seconds(0)
    workspace.run(*TRAIN)

    assert workspace.read_weights()[:3] == pytest.approx([0.5, 0.5, 0], abs=0.01)
    assert workspace.run_json("audit", "run")["relative_error"] == 0
    # One unpacked sum has 2 MiB.
    segments = scan_log(DirectoryReader(workspace.path / "run/workers/0")).segments
    byte_count = sum(segment.end_offset for segment in segments)
    assert byte_count < 2**17 * sum(len(segment.records) for segment in segments)
