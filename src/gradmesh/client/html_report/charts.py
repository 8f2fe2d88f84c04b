"""The geometry of the report's figures. The template turns it into SVG, and escapes all text."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

# The plot area, in SVG units.
PLOT_WIDTH = 440
PLOT_HEIGHT = 190
GRAPH_RADIUS = 150
_MAX_TICK_COUNT = 6
_MIN_STEP = 1e-9
_MAX_MAGNITUDE = 1e30
# The angle between two sites in the link graph, as a part of the angle of all workers.
_SITE_GAP_FRACTION = 0.02

Point = tuple[float, float]


@dataclass(frozen=True)
class Axis:
    low: float
    high: float
    ticks: dict[float, str]

    def compute_fraction(self, value: float) -> float:
        return (value - self.low) / (self.high - self.low)


@dataclass(frozen=True)
class LineChart:
    """`lines` has the points of each series in SVG units."""

    x_axis: Axis
    y_axis: Axis
    lines: dict[str, list[Point]]


@dataclass(frozen=True)
class LinkGraph:
    """`nodes` has each worker's position on a circle, and `links` the SVG path of each link."""

    nodes: dict[int, Point]
    links: dict[tuple[int, int], str]
    node_radius: float


def create_line_chart(
    series: Mapping[str, Sequence[Point]], *, is_count: bool = False
) -> LineChart | None:
    """Return None if no point can be drawn. The x axis starts at 0, as does that of a count."""
    values = {
        name: [(x, y) for x, y in points if abs(x) + abs(y) < _MAX_MAGNITUDE]
        for name, points in series.items()
    }
    if not any(values.values()):
        return None
    xs, ys = zip(*(point for points in values.values() for point in points), strict=True)
    x_axis = create_axis(0, max(xs))
    y_axis = create_axis(0 if is_count else min(ys), max(ys), is_count)
    lines = {
        name: [
            (
                round(PLOT_WIDTH * x_axis.compute_fraction(x), 1),
                round(PLOT_HEIGHT * (1 - y_axis.compute_fraction(y)), 1),
            )
            for x, y in points
        ]
        for name, points in values.items()
        if points
    }
    return LineChart(x_axis, y_axis, lines)


def create_axis(low: float, high: float, has_integer_ticks: bool = False) -> Axis:
    """Extend the range to multiples of a step that is 1, 2 or 5 times a power of ten."""
    min_step = (high - low or abs(high) or 1) / _MAX_TICK_COUNT
    min_step = max(min_step, 1 if has_integer_ticks else _MIN_STEP)
    magnitude = 10.0 ** math.floor(math.log10(min_step))
    step = next(factor * magnitude for factor in (1, 2, 5, 10) if factor * magnitude >= min_step)
    first = math.floor(low / step)
    last = max(first + 1, math.ceil(high / step))
    ticks = {index * step: _format_tick(index * step) for index in range(first, last + 1)}
    return Axis(first * step, last * step, ticks)


def create_link_graph(sites: Mapping[int, str], links: Sequence[tuple[int, int]]) -> LinkGraph:
    """Put the workers, which `sites` maps to their sites, on a circle, one site after another."""
    site_ranks = {site: rank for rank, site in enumerate(Counter(sites.values()))}
    gap = max(0.5, _SITE_GAP_FRACTION * len(sites)) if len(site_ranks) > 1 else 0
    step = 2 * math.pi / (len(sites) + gap * len(site_ranks))
    nodes = {}
    for rank, index in enumerate(sorted(sites, key=lambda index: site_ranks[sites[index]])):
        angle = step * (rank + gap * site_ranks[sites[index]])
        nodes[index] = (GRAPH_RADIUS * math.sin(angle), -GRAPH_RADIUS * math.cos(angle))
    node_radius = min(11.0, max(1.5, 0.42 * step * GRAPH_RADIUS))
    paths = {link: _create_arc(nodes[link[0]], nodes[link[1]], node_radius) for link in links}
    return LinkGraph(nodes, paths, node_radius)


def _create_arc(start: Point, end: Point, node_radius: float) -> str:
    """Bend toward the center and to the right, so that the two directions of a link differ."""
    source, target = complex(*start), complex(*end)
    control = 0.27 * (source + target) + 0.1j * (target - source)
    target += (control - target) * (node_radius + 1) / abs(control - target)
    points = [f"{point.real:.1f},{point.imag:.1f}" for point in (source, control, target)]
    return "M{} Q{} {}".format(*points)


def _format_tick(value: float) -> str:
    if abs(value) >= 1e6:
        return f"{value / 1e6:g}M"
    return f"{value / 1e3:g}k" if abs(value) >= 1e4 else f"{value:g}"
