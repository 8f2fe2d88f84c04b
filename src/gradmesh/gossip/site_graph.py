"""The dial rules between sites, and the core sites, among which pulls can be balanced."""

from collections import Counter
from collections.abc import Collection

from gradmesh.protocol import Membership

# A site limits the flow through the core if the largest site has this many times its workers.
_BOTTLENECK_RATIO = 4
# Balanced flow along a longer two-way path is a slow diffusion.
_MAX_CORE_DIAMETER = 3
_MIN_CROSSING_FRACTION = 0.25

Cycle = tuple[str, ...]


class SiteGraph:
    """The sites that have members.

    Attributes:
        groups: The dialable workers of each site.
        targets: The other sites with dialable workers that each site may dial. They are listed
            cyclically from the site itself, so that equal list indexes form a matching.
        core: Sites that all sites can reach along dial paths, and that can reach each other.
        is_complete: Whether every core site may dial every other one.
        cycle_widths: The shortest cycle through each link between core sites, with the number of
            workers that each of its sites gives it. Empty if a site has fewer workers than cycles.
        distances: The number of links from each site to the core.
    """

    def __init__(self, membership: Membership) -> None:
        self._dials = {name: set(site.dials) for name, site in membership.sites.items()}
        sizes = Counter(member.site for member in membership.members.values())
        groups = membership.group_dialable_workers()
        self.groups = {site: workers for site, workers in groups.items() if site in sizes}
        names = list(self.groups)
        self.targets = {
            site: [
                other for other in names[rank + 1 :] + names[:rank] if self.can_dial(site, other)
            ]
            for rank, site in enumerate(names)
        }
        paths = {site: self._find_paths(site, names) for site in names}
        roots = [site for site in names if self.groups[site]] or names
        root = max(roots, key=lambda root: sum(sizes[s] for s in names if root in paths[s]))
        self._set_core(root, names)
        self._exclude_bottlenecks()
        self._exclude_slow_cycles()
        self.distances = {
            site: min((len(paths[site][s]) for s in self.core if s in paths[site]), default=0)
            for site in names
        }

    def can_dial(self, site: str, target: str) -> bool:
        return target in self._dials[site] and bool(self.groups[target])

    def _exclude_bottlenecks(self) -> None:
        """Drop the small sites if the large ones could exchange mass only at their low rate."""
        largest = max(self.core, key=lambda site: len(self.groups[site]))
        min_size = len(self.groups[largest]) / _BOTTLENECK_RATIO
        large_sites = [site for site in self.core if len(self.groups[site]) >= min_size]
        is_connected = len(self._find_component(largest, large_sites)) == len(large_sites)
        is_balanced = is_connected and bool(self.cycle_widths)
        if not is_balanced and self.can_dial(largest, largest):
            self._set_core(largest, large_sites)

    def _exclude_slow_cycles(self) -> None:
        """Keep only the central site if balanced flows would mix the sites slowly."""
        radii = {s: max(map(len, self._find_paths(s, self.core).values())) for s in self.core}
        is_long = len(self._cycles) > 1 and max(radii.values()) > _MAX_CORE_DIAMETER
        is_narrow = bool(self.cycle_widths) and any(
            sum(width for cycle, width in self.cycle_widths.items() if site in cycle)
            < _MIN_CROSSING_FRACTION * len(self.groups[site])
            for site in self.core
        )
        center = min(radii, key=lambda site: radii[site] / max(1, len(self.groups[site])))
        if (is_long or is_narrow) and not self.is_complete and self.can_dial(center, center):
            self._set_core(center, [center])

    def _set_core(self, root: str, sites: list[str]) -> None:
        paths = self._find_component(root, sites)
        links = [(site, other) for site in paths for other in self.targets[site] if other in paths]
        self.core = list(paths)
        self.is_complete = len(links) == len(paths) * (len(paths) - 1)
        self._cycles = sorted({_rotate_to_minimum((s, *paths[other][s])) for s, other in links})
        self.cycle_widths = self._compute_cycle_widths()

    def _compute_cycle_widths(self) -> dict[Cycle, int]:
        """Divide each site's workers among its cycles, by the size of the other sites there."""
        widths: dict[Cycle, int] = {}
        for site in self.core:
            demands = {
                cycle: min(len(self.groups[other]) for other in cycle if other != site)
                for cycle in self._cycles
                if site in cycle
            }
            spare_count, total = len(self.groups[site]) - len(demands), sum(demands.values())
            if spare_count < 0:
                return {}
            for cycle, demand in demands.items():
                width = 1 + spare_count * demand // total
                widths[cycle] = min(width, widths.get(cycle, width))
        return widths

    def _find_component(self, root: str, sites: list[str]) -> dict[str, dict[str, Cycle]]:
        """Return the paths from each of `sites` that is strongly connected to `root`."""
        reachable = self._find_paths(root, sites)
        paths = {site: self._find_paths(site, sites) for site in sites if site in reachable}
        return {site: site_paths for site, site_paths in paths.items() if root in site_paths}

    def _find_paths(self, start: str, sites: Collection[str]) -> dict[str, Cycle]:
        """Return a shortest path to each reachable one of `sites`, without its last site."""
        paths: dict[str, Cycle] = {start: ()}
        queue, unvisited = [start], set(sites) - {start}
        for site in queue:
            for target in filter(unvisited.__contains__, self.targets[site] if unvisited else ()):
                paths[target] = (*paths[site], site)
                unvisited.remove(target)
                queue.append(target)
        return paths


def _rotate_to_minimum(cycle: Cycle) -> Cycle:
    start = cycle.index(min(cycle))
    return cycle[start:] + cycle[:start]
