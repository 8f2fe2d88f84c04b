"""The label and the weight of a row. With `data.label_delay`, both may arrive after the row."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from gradmesh.data import values
from gradmesh.data.columns import Column, ColumnSelection
from gradmesh.data.config import DataConfig, normalize_name


def list_label_columns(config: DataConfig) -> list[str]:
    return [normalize_name(name) for name in (config.label, config.weight_column) if name]


def select_columns(
    names: Iterable[str], config: DataConfig | None, optional_name: str | None = None
) -> ColumnSelection:
    """Require `names`, except for those that `config.label_delay` lets a file lack."""
    delayed_names = list_label_columns(config) if config and config.label_delay else []
    return ColumnSelection(
        dict.fromkeys(name for name in names if name not in delayed_names),
        {*delayed_names, optional_name}.__contains__,
        delayed_names,
    )


def parse_labels_and_weights(
    chunk: dict[str, Column], config: DataConfig
) -> tuple[NDArray[np.float32], NDArray[np.float32] | None]:
    """With `config.label_delay`, the label is NaN in a row that lacks its label or its weight."""
    has_delay = config.label_delay is not None
    row_count = len(next(iter(chunk.values())).values)
    labels, *weights = (
        parse(chunk[name], may_be_missing=has_delay)
        if name in chunk
        else np.full(row_count, np.nan, np.float32)
        for name, parse in zip(
            list_label_columns(config), (values.parse_labels, values.parse_weights), strict=False
        )
    )
    if not weights:
        return labels, None
    labels[np.isnan(weights[0])] = np.nan
    return labels, weights[0]
