"""Who belongs to a job, and who may dial whom."""

from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from gradmesh.protocol.wire.settings import Overrides
from gradmesh.protocol.wire.signatures import compute_digest

AmendmentAction = Literal[
    "add", "remove", "revoke", "allow", "waive", "update", "restore", "set", "finish"
]


class Site(Struct, frozen=True):
    """A group of workers behind one firewall. `dials` names the sites that they may dial."""

    name: str
    dials: tuple[str, ...]


class Member(Struct, frozen=True):
    """One worker. The protocol passes `address` and `public_key` through to the runtime."""

    index: int
    site: str
    is_dialable: bool = True
    address: str | None = None
    public_key: bytes = b""
    # Multiplies the worker's influence limit, unless `influence.allowances` names the worker.
    allowance: float = 1.0
    # The weighted difference between the label rates of the shard and the job. It is 0 if
    # `allowance` has another reason.
    label_deviation: float = 0.0
    # The part of it that the shards with similar features do not have too.
    residual_deviation: float = 0.0
    # How much longer its features and its size make the shard's gradient than the job's.
    gradient_scale: float = 1.0
    # The typical and the largest weight in a minibatch of one of its positive rows.
    row_weight: float = 1.0
    max_row_weight: float = 1.0
    # The label rate of its statistics. Members of 0.6.0 and earlier have only `label_deviation`.
    positive_rate: float | None = None


class Amendment(Struct, frozen=True):
    """A change of members or settings. Versions count from 1, and indexes are never reused.

    A removed worker is told to exit. A revoked worker's connections are refused as well.
    "allow" replaces the member's influence allowance with `allowance`. "waive", "restore", "set"
    and "finish" change no member. "update" describes the member's shard anew.

    Attributes:
        waived_indexes: The job's next version may lack the rounds that only these workers have.
        previous_digest: That of the previous signed amendment, or empty if it is unknown.
        checkpoint_index: The entry whose checkpoint a "restore" continues from.
        predecessor_index: The former member whose shard, and so whose debt, an added one takes.
        overrides: The new values of a "set" or a "finish".
        objective_weights: The members' weights that an "update" changes.
    """

    version: int
    action: AmendmentAction
    member: Member
    allowance: float = 1.0
    waived_indexes: tuple[int, ...] = ()
    previous_digest: bytes = b""
    checkpoint_index: int = 0
    predecessor_index: int | None = None
    overrides: Overrides = {}
    objective_weights: dict[int, float] = {}


class AmendmentConflictError(ValueError):
    """The authority has signed two amendments with one version, as from a restored kit."""

    def __init__(self, version: int) -> None:
        super().__init__(f"two different amendments have the version {version}")


# Verifies a signed amendment and decodes it, or raises ValueError.
AmendmentVerifier = Callable[[bytes], Amendment]


class Membership:
    """The members of the manifest, updated in place by signed amendments."""

    def __init__(
        self, sites: Iterable[Site], members: Iterable[Member], verify_amendment: AmendmentVerifier
    ) -> None:
        self.sites = {site.name: site for site in sites}
        self.members = {member.index: member for member in members}
        self.former_members: dict[int, Member] = {}
        self.revoked_indexes: set[int] = set()
        self.allowances: dict[int, float] = {}
        # The weight of each worker in the objective. It is 1 for one that is not listed.
        self.objective_weights: dict[int, float] = {}
        # Those that an "update" has set, and what each of those workers had at first.
        self.updated_weights: dict[int, float] = {}
        self._initial_weights: dict[int, float] = {}
        # Whether a worker has rows, if the manifest or its amendment says so.
        self.has_rows: dict[int, bool] = {}
        self.overrides: Overrides = {}
        self.signed_amendments: list[bytes] = []
        self.amendments: list[Amendment] = []
        self._verify_amendment = verify_amendment
        self._history = [
            (tuple(self.members.values()), dict(self.allowances), self.updated_weights)
        ]

    @property
    def version(self) -> int:
        return len(self.signed_amendments)

    @property
    def index_count(self) -> int:
        """One more than the highest index that has ever been a member."""
        return 1 + max(self.members | self.former_members)

    def apply_amendments(self, signed_amendments: Iterable[bytes]) -> list[Amendment]:
        """Apply the amendments that continue the current version, and return those.

        Raise ValueError if a signature is invalid, and `AmendmentConflictError` at a conflict.
        """
        candidates = [
            (signed, self._verify_amendment(signed))
            for signed in signed_amendments
            if signed not in self.signed_amendments
        ]
        applied = []
        for signed, amendment in candidates:
            if amendment.version <= self.version and signed not in self.signed_amendments:
                raise AmendmentConflictError(amendment.version)
            if amendment.version != self.version + 1:
                continue
            if amendment.previous_digest not in (b"", self.compute_latest_digest()):
                raise AmendmentConflictError(self.version)
            index = amendment.member.index
            is_update = amendment.action == "update" and index in self.members
            for member_index, weight in amendment.objective_weights.items():
                self._update_weight(member_index, weight)
            if amendment.action == "add" or is_update:
                self.members[index] = amendment.member
            elif amendment.action == "allow":
                self.allowances[index] = amendment.allowance
            elif amendment.action in ("remove", "revoke"):
                self.former_members[index] = self.members.pop(index, amendment.member)
            if amendment.action == "revoke":
                self.revoked_indexes.add(index)
            self.overrides = self.overrides | amendment.overrides
            self.signed_amendments.append(signed)
            self.amendments.append(amendment)
            members = tuple(self.members.values())
            self._history.append((members, dict(self.allowances), self.updated_weights))
            applied.append(amendment)
        return applied

    def _update_weight(self, index: int, weight: float) -> None:
        """It replaces the dictionaries, which the copies of earlier versions share."""
        member, ratio = self.members[index], weight / (self.objective_weights.get(index) or 1.0)
        self.members[index] = replace(
            member,
            label_deviation=ratio * member.label_deviation,
            residual_deviation=ratio * member.residual_deviation,
        )
        self._initial_weights = self._initial_weights | {index: self.get_initial_weight(index)}
        self.updated_weights = self.updated_weights | {index: weight}
        self.objective_weights = self.objective_weights | {index: weight}

    def get_initial_weight(self, index: int) -> float:
        """Return the objective weight with which a worker was provisioned or added."""
        return self._initial_weights.get(index, self.objective_weights.get(index, 1.0))

    def compute_latest_digest(self) -> bytes:
        return compute_digest(self.signed_amendments[-1]) if self.signed_amendments else b""

    def has_later_restore(self, version: int) -> bool:
        return any(amendment.action == "restore" for amendment in self.amendments[version:])

    def list_added_workers(self) -> list[int]:
        """Return the members that an amendment has added."""
        return sorted(self.members.keys() - {member.index for member in self._history[0][0]})

    def list_workers_with_rows(self) -> list[int]:
        return [index for index, has_rows in self.has_rows.items() if has_rows]

    def list_workers_without_rows(self) -> list[int]:
        return [index for index, has_rows in self.has_rows.items() if not has_rows]

    def list_waived_workers(
        self, version: int, reporters: Collection[int] = (), start_version: int = 0
    ) -> list[int]:
        """Return the workers that the amendments after the first `version` have waived.

        A waiver of one of `reporters` voids earlier ones, since the job may have left it behind.
        A member may have trained on after its waiver, so that also must follow `start_version`.
        """
        for number, amendment in enumerate(self.amendments):
            if any(index in reporters for index in amendment.waived_indexes):
                version = max(version, number)
        return [
            index
            for item in self.amendments[version:]
            for index in item.waived_indexes
            if item.version > start_version
            or all(member.index != index for member in self._history[item.version][0])
        ]

    def copy_version(self, version: int) -> "Membership":
        """Return the members and the dial rules after the first `version` amendments."""
        members, allowances, updated_weights = self._history[version]
        copy = Membership(self.sites.values(), members, self._verify_amendment)
        copy.allowances = dict(allowances)
        named = (item.member.index for item in self.amendments[:version])
        copy.former_members = {
            i: self.former_members[i]
            for i in named
            if i in self.former_members.keys() - copy.members
        }
        copy.signed_amendments = self.signed_amendments[:version]
        copy.amendments, copy._history = self.amendments[:version], self._history[: version + 1]
        copy.objective_weights, copy.has_rows = self.objective_weights, self.has_rows
        copy.updated_weights, copy._initial_weights = updated_weights, self._initial_weights
        if self._initial_weights:
            copy.objective_weights = self.objective_weights | self._initial_weights
            copy.objective_weights |= updated_weights
        return copy

    def get_allowance(self, index: int, job_allowances: Mapping[int, float]) -> float:
        """An amendment overrides the job file, which overrides the allowance from statistics."""
        derived = self.members[index].allowance if index in self.members else 1.0
        return self.allowances.get(index, job_allowances.get(index, derived))

    def can_dial(self, dialer: int, target: int) -> bool:
        """A removed worker keeps its links with the members, to give them its version."""
        source = self.members.get(dialer) or self.former_members.get(dialer)
        member = self.members.get(target) or self.former_members.get(target)
        if dialer == target or source is None or member is None or target in self.revoked_indexes:
            return False
        return member.is_dialable and member.site in self.sites[source.site].dials

    def group_dialable_workers(self) -> dict[str, list[int]]:
        """Return the sorted indexes of the workers that accept connections, by site."""
        groups: dict[str, list[int]] = {name: [] for name in self.sites}
        for index, member in sorted(self.members.items()):
            if member.is_dialable:
                groups[member.site].append(index)
        return groups

    def find_disconnected_sites(self) -> list[str]:
        """Return the sites that cannot reach the group that most workers reach along dial paths.

        The job can train if and only if the result is empty.
        """
        excluded_sites: list[str] = min(self._find_excluded_sites().values(), key=len)
        return sorted(set(excluded_sites))

    def find_candidates(self) -> set[int]:
        """Return the workers that the most members can reach along dial paths. They lead terms."""
        counts = {key: len(sites) for key, sites in self._find_excluded_sites().items()}
        fewest = min(counts.values())
        return {i for i, m in self.members.items() if counts[m.site, m.is_dialable] == fewest}

    def find_followers(self, without_site: str) -> dict[str, list[int]]:
        """Return the workers that have a dial path into each site, if `without_site` is down."""
        groups = self.group_dialable_workers()
        groups[without_site] = []
        reachable = {name: self._find_reachable_sites(name, groups) for name in self.sites}
        others = [member for member in self.members.values() if member.site != without_site]
        return {name: [m.index for m in others if name in reachable[m.site]] for name in groups}

    def _find_excluded_sites(self) -> dict[tuple[str, bool], list[str]]:
        """For each kind of root, return the site of every member that cannot reach it."""
        groups = self.group_dialable_workers()
        reachable = {name: self._find_reachable_sites(name, groups) for name in self.sites}
        roots = {(member.site, member.is_dialable): member for member in self.members.values()}
        return {
            key: [
                member.site
                for member in self.members.values()
                if member is not root
                and not (root.is_dialable and root.site in reachable[member.site])
            ]
            for key, root in roots.items()
        }

    def _find_reachable_sites(self, start: str, groups: dict[str, list[int]]) -> set[str]:
        reachable: set[str] = set()
        frontier = [start]
        while frontier:
            targets = {name for name in self.sites[frontier.pop()].dials if groups[name]}
            frontier.extend(targets - reachable)
            reachable |= targets
        return reachable
