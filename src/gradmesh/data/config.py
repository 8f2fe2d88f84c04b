"""The `[data]` table of a job. Imports neither NumPy nor PyArrow, so that jobs load quickly."""

import math
from typing import Annotated, Literal

import msgspec

from gradmesh.durations import parse_duration

DEFAULT_BUCKET_LIMIT = 2**20


def normalize_name(name: str) -> str:
    """Return the form in which column names are compared."""
    return name.strip().casefold()


class DataConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The location of the shards and the meaning of their columns.

    Attributes:
        shards: A glob pattern, or a list of them. Each match is one worker's file or directory.
        holdout: A file or directory for evaluation.
        label: The column to predict.
        id_column: The column that identifies a row, and so decides whether it is validated on.
            It is a feature only if `categorical` or `numeric` lists it. None detects it.
        weight_column: The column with a row's weight in the loss. It is no feature.
        time_column: The column with the time of a row. A row's age is measured from the newest
            row of its shard. The column is a feature unless `ignore` lists it.
        window: The age from which a row is no longer trained on.
        label_delay: The age from which a row is trained on. A younger one may lack its label.
        categorical: The columns to hash. None selects strings and named identifiers.
        numeric: Columns that are numeric even if they look like keys or row numbers.
        ignore: Columns that are not features, such as identifiers.
        standardize: False uses numeric columns as they are.
        max_bucket_count: The largest number of hash buckets for one categorical column. None
            is `DEFAULT_BUCKET_LIMIT`, and rejects a column with more keys than that.
        hash_key: A secret that keys the hashes of categorical keys.
        weighting: Whether each worker or each row has equal weight in the objective.
        rescan_seconds: The time between two scans of a directory shard for new files.
    """

    shards: str | tuple[str, ...]
    holdout: str | None = None
    label: str = "label"
    id_column: Annotated[str, msgspec.Meta(min_length=1)] | None = None
    weight_column: Annotated[str, msgspec.Meta(min_length=1)] | None = None
    time_column: Annotated[str, msgspec.Meta(min_length=1)] | None = None
    window: str | None = None
    label_delay: str | None = None
    categorical: tuple[str, ...] | None = None
    numeric: tuple[str, ...] = ()
    ignore: tuple[str, ...] = ()
    standardize: bool = True
    max_bucket_count: Annotated[int, msgspec.Meta(ge=2, le=2**30)] | None = None
    hash_key: Annotated[str, msgspec.Meta(min_length=16)] | None = None
    weighting: Literal["workers", "rows"] = "workers"
    rescan_seconds: Annotated[float, msgspec.Meta(ge=0.1, le=10_000_000)] = 10.0

    def __post_init__(self) -> None:
        roles = self.get_roles()
        if self.time_column is None and (self.window, self.label_delay) != (None, None):
            raise ValueError(
                "data.window and data.label_delay need the time of each row; set data.time_column"
            )
        role = self.time_column and roles.get(normalize_name(self.time_column))
        if role not in (None, "ignore", "id_column"):
            raise ValueError(
                f"column {self.time_column!r} is in both data.time_column and data.{role}; "
                f"remove it from data.{role}"
            )
        if self.window_seconds <= self.label_delay_seconds:
            raise ValueError(
                f'data.window = "{self.window}" selects no row, because it must exceed '
                f'data.label_delay = "{self.label_delay or "0s"}"; both are measured from the '
                "shard's newest row"
            )

    @property
    def window_seconds(self) -> float:
        return math.inf if self.window is None else parse_duration("data.window", self.window)

    @property
    def window_ages(self) -> tuple[float, float | None]:
        """The lowest and the highest age of a trained row, in seconds. None is no limit."""
        return self.label_delay_seconds, self.window_seconds if self.window else None

    @property
    def label_delay_seconds(self) -> float:
        delay = self.label_delay
        return 0.0 if delay is None else parse_duration("data.label_delay", delay)

    @property
    def bucket_limit(self) -> int:
        return self.max_bucket_count or DEFAULT_BUCKET_LIMIT

    def get_roles(self) -> dict[str, str]:
        """Map the normalized name of each declared column to the key that declares it."""
        declarations = {
            "label": (self.label,),
            "categorical": self.categorical or (),
            "numeric": self.numeric,
            "ignore": self.ignore,
            "weight_column": (self.weight_column,) if self.weight_column else (),
        }
        roles: dict[str, str] = {}
        for role, names in declarations.items():
            for name in names:
                first_role = roles.setdefault(normalize_name(name), role)
                if first_role != role:
                    raise ValueError(
                        f"column {name!r} is in both data.{first_role} and data.{role}; "
                        "remove it from one of them"
                    )
        if self.id_column:
            role = roles.setdefault(normalize_name(self.id_column), "id_column")
            if role in ("label", "weight_column"):
                raise ValueError(
                    f"column {self.id_column!r} is both data.{role} and data.id_column; "
                    "name a column that identifies a row"
                )
        return roles

    def list_row_columns(self) -> list[str]:
        """Return the normalized names of the columns that training reads beside the features."""
        names = self.label, self.time_column, self.weight_column
        return [normalize_name(name) for name in names if name]


class RowIdentity(msgspec.Struct, frozen=True, omit_defaults=True):
    """A manifest stores it. Without an identifier or `uses_values`, a row has only its number.

    Attributes:
        id_column: The normalized name of the identifier.
        is_required: Whether every file must have `id_column`, because the job names it.
        uses_values: Whether the features identify a row that has no identifier.
        has_common_fraction: Whether all workers withhold one fraction, so that a file which moves
            keeps its roles. In jobs of 0.6.0 and earlier, it depends on the worker's row count.
    """

    id_column: str | None = None
    is_required: bool = False
    uses_values: bool = False
    has_common_fraction: bool = False

    @property
    def uses_row_numbers(self) -> bool:
        return self.id_column is None and not self.uses_values
