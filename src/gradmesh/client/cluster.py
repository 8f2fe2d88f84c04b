"""A job as a command addresses it: through a run directory or through a kit."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from gradmesh.client.process_table import LocalHost
from gradmesh.client.queries import QueryResult, query_workers
from gradmesh.client.run_directory import RunDirectory
from gradmesh.config_file import suggest_name
from gradmesh.errors import GradmeshError, InputError
from gradmesh.job import Job
from gradmesh.paths import resolve_path
from gradmesh.protocol import Member, Membership, count_attackers
from gradmesh.provisioning.kit import CERTIFICATE_FILE_NAME, Kit, load_kit
from gradmesh.transport.handshake import Address
from gradmesh.worker.host import WorkerHost
from gradmesh.worker.query_handler import Answer, Query

_MAX_LISTED_FAILURES = 3


@dataclass(frozen=True)
class Cluster:
    """`run` is None if the workers are on other machines."""

    kit_directory: Path
    kit: Kit
    membership: Membership
    run: RunDirectory | None

    def query_members(
        self, query: Query | None = None, addresses: dict[int, Address] | None = None
    ) -> QueryResult:
        """The first workers that answer may all be cut off from the quorum, or attackers."""

        def is_conclusive(answers: Sequence[Answer]) -> bool:
            return len(answers) >= min_count and any(
                answer.status.term.wait_reason != "quorum" and answer.status.round is not None
                for answer in answers
            )

        min_count = 3 if count_attackers(len(self.membership.members)) else 1
        return query_workers(
            self.kit,
            self.get_addresses() if addresses is None else addresses,
            query or Query(),
            is_conclusive,
        )

    @property
    def job(self) -> Job:
        """The manifest's, with the values that `gradmesh set` has signed."""
        return self.kit.manifest.job.apply_overrides(self.membership.overrides)

    def select_workers(self, indexes: Iterable[int], site: str | None = None) -> dict[int, Member]:
        """Return the present and former members that have one of `indexes`, or are in `site`."""
        workers, indexes = self.membership.members | self.membership.former_members, set(indexes)
        if unknown := indexes - workers.keys():
            raise InputError(
                f"the job has no worker {min(unknown)}; use an index below {len(workers)}"
            )
        if site is not None:
            self.check_site(site)
        elif not indexes:
            raise InputError("no worker is named; pass their indexes, or --site")
        return {i: member for i, member in workers.items() if i in indexes or member.site == site}

    def check_site(self, site: str) -> None:
        if site not in (names := list(self.membership.sites)):
            raise InputError(f"--site must name a site of the job; {suggest_name(site, names)}")

    def count_false_answers(self, answer_count: int) -> int:
        """Return how many of the answers may be false. Most of them count as true."""
        return min(count_attackers(len(self.membership.members)), (answer_count - 1) // 2)

    def has_lost_defense(self, member_count: int) -> bool:
        """Return whether the job had enough members for the defense, and `member_count` is not."""
        versions = map(self.membership.copy_version, range(self.membership.version + 1))
        return (
            self.kit.manifest.job.influence.enabled
            and not count_attackers(member_count)
            and any(count_attackers(len(version.members)) for version in versions)
        )

    def get_addresses(self) -> dict[int, Address]:
        """Return the address of each member that accepts connections."""
        host = WorkerHost() if self.run is None else LocalHost(self.run.process_table, 0)
        members = self.membership.members
        return {i: address for i in members if (address := host.get_address(members[i]))}


def open_cluster(path: Path) -> Cluster:
    run, parent_run = RunDirectory(path), RunDirectory(resolve_path(path).parent)
    if parent_run.kits_directory == resolve_path(path) and parent_run.is_set_up:
        # Those kits have no addresses, and an added worker's shard is recorded in the run.
        run = parent_run
    if not run.is_set_up and not (path / CERTIFICATE_FILE_NAME).exists():
        raise InputError(
            f"{path} is not a run or a kit; name the --output-directory of `gradmesh train`, once "
            "its workers have started, or a kit from `gradmesh provision`"
        )
    directory = run.kits_directory if run.is_set_up else path
    kit = load_kit(directory)
    return Cluster(directory, kit, kit.create_membership(), run if run.is_set_up else None)


def create_unreachable_error(result: QueryResult) -> GradmeshError:
    return GradmeshError("\n".join(["no worker answered", *result.failures[:_MAX_LISTED_FAILURES]]))
