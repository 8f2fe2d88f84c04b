"""Delivers a run's stored amendments, in case the command that signed them has not."""

from contextlib import suppress
from threading import Event, Thread

from gradmesh.client.amendments import list_outdated_workers
from gradmesh.client.cluster import Cluster
from gradmesh.client.run_directory import RunDirectory
from gradmesh.errors import GradmeshError
from gradmesh.provisioning.kit import load_kit
from gradmesh.worker.query_handler import Query

_RETRY_SECONDS = 0.2


class AmendmentSender:
    """Uses a thread, because a query of suspended workers takes seconds."""

    def __init__(self, run: RunDirectory) -> None:
        self._run = run
        self._cancellation = Event()

    def start_delivery(self) -> None:
        """Send them until a worker has logged them. It passes them on to the others."""
        self.cancel_delivery()
        self._cancellation = Event()
        kit = load_kit(self._run.kits_directory)
        cluster = Cluster(self._run.kits_directory, kit, kit.create_membership(), self._run)
        Thread(target=_send_until_logged, args=(cluster, self._cancellation), daemon=True).start()

    def cancel_delivery(self) -> None:
        self._cancellation.set()


def _send_until_logged(cluster: Cluster, cancellation: Event) -> None:
    query = Query(cluster.kit.signed_amendments, attachment="none")
    # The command reports an invalid certificate.
    with suppress(GradmeshError):
        while not cancellation.wait(_RETRY_SECONDS):
            answers = cluster.query_members(query).answers
            if len(answers) > len(list_outdated_workers(cluster, answers)):
                return
