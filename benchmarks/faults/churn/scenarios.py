"""Each scenario starts after the job's first round. Fractions are of its nominal duration."""

import itertools
import random
from functools import partial
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import numpy as np

from benchmarks.faults.churn.cluster import ROLES, SITE_COUNT, TARGET_NAMESPACE
from benchmarks.peers import faults

NARROW_LINK_BITS_PER_SECOND = 100e3
# A delay is looked for in this many rounds.
WINDOW_ROUND_COUNT = 6


def inject_no_fault(cluster):
    pass


def inject_steady_churn(cluster):
    """Keep 5% of the workers down, each for 0.5% to 10% of the job."""
    generator = random.Random(cluster.options.seed)
    count = max(1, round(0.05 * cluster.options.workers))
    while True:
        indexes = generator.sample(sorted(cluster.process_ids), count)
        cluster.signal_workers(indexes, SIGKILL)
        cluster.wait_for_fraction(0.005 * 20 ** generator.random())
        cluster.start_workers(indexes)


def inject_rolling_restart(cluster):
    for index in range(cluster.options.workers):
        cluster.signal_workers([index], SIGTERM)
        cluster.start_workers([index])
        cluster.wait_for_rounds(3, index)


def inject_replacement(cluster):
    old, new = cluster.target, cluster.options.workers
    cluster.wait_for_fraction(0.5)
    cluster.signal_workers([old], SIGKILL)
    cluster.run_command("members", "remove", "kits", old)
    options = "--site", f"site{cluster.get_site(old)}", "--address", cluster.get_address(new)
    cluster.run_command("members", "add", "kits", *options, "--data", cluster.get_shard_path(old))
    cluster.start_workers([new])


def inject_crash_loop(cluster):
    while True:
        cluster.signal_workers([cluster.target], SIGKILL)
        cluster.wait_for_fraction(0.01)
        cluster.start_workers([cluster.target])
        cluster.wait_for_rounds(1, cluster.target)
        cluster.wait_for_fraction(0.02)


def inject_site_outage(cluster):
    indexes = cluster.list_site_workers(cluster.get_site(cluster.target))
    cluster.wait_for_fraction(0.45)
    cluster.signal_workers(indexes, SIGKILL)
    cluster.wait_for_fraction(0.1)
    cluster.start_workers(indexes)


def inject_slow_gradient(cluster):
    cluster.rows["step_seconds"][cluster.target] *= 30


def inject_slow_disk(cluster):
    cluster.rows["sync_seconds"][cluster.target] = 1.0


def inject_narrow_link(cluster):
    cluster.network.site_rates[TARGET_NAMESPACE] = NARROW_LINK_BITS_PER_SECOND


def inject_flapping_link(cluster):
    for namespace, seconds in itertools.cycle([(-1, 8), (TARGET_NAMESPACE, 2)]):
        cluster.network.isolated_site.value = namespace
        cluster.wait_for_seconds(seconds)


def inject_rerouting(cluster):
    """The job file of this scenario and of the next two has the standard mix's terms."""


def inject_packet_loss(cluster):
    """The links of this scenario and of the next one have the standard mix's loss."""


def inject_standard_mix(cluster):
    indexes = random.Random(cluster.options.seed).sample(
        sorted(cluster.process_ids), round(0.15 * cluster.options.workers)
    )
    slow_count = round(0.1 * cluster.options.workers)
    cluster.rows["step_seconds"][indexes[:slow_count]] *= faults.SLOWDOWN_FACTOR
    times = np.diff([0, *faults.KILL_INTERVAL, *faults.PARTITION_INTERVAL])
    cluster.wait_for_fraction(times[0])
    cluster.signal_workers(indexes[slow_count:], SIGKILL)
    cluster.wait_for_fraction(times[1])
    cluster.start_workers(indexes[slow_count:])
    cluster.wait_for_fraction(times[2])
    cluster.network.isolated_site.value = (cluster.get_site(cluster.target) + 1) % SITE_COUNT
    cluster.wait_for_fraction(times[3])
    cluster.network.isolated_site.value = -1


def measure_delays(cluster, signal_number):
    """Signal a worker of each role, then a site, and print the longest delay of a round."""
    cluster.wait_for_rounds(2 * WINDOW_ROUND_COUNT)
    round_seconds = np.median(np.diff(cluster.list_round_times()))
    delays = {}
    for role in [*ROLES, "leader's site"]:
        find_workers = partial(cluster.find_workers, role if role in ROLES else "leader")
        # In some terms every aggregator is a co-signer too.
        cluster.wait_until(find_workers)
        indexes = find_workers()[:1]
        if role not in ROLES:
            indexes = cluster.list_site_workers(cluster.get_site(indexes[0]))
        first = cluster.get_round() - 1
        cluster.signal_workers(indexes, signal_number)
        cluster.wait_for_rounds(WINDOW_ROUND_COUNT + 1)
        times = cluster.list_round_times()[first : first + WINDOW_ROUND_COUNT + 1]
        delays[role] = round(float(np.diff(times).max() - round_seconds), 2)
        if signal_number == SIGKILL:
            cluster.start_workers(indexes)
        else:
            cluster.signal_workers(indexes, SIGCONT)
        for index in indexes:
            cluster.wait_for_rounds(2, index)
    print(f"{signal_number.name} delays, in seconds: {delays}", flush=True)


def inject_kills(cluster):
    measure_delays(cluster, SIGKILL)


def inject_freezes(cluster):
    measure_delays(cluster, SIGSTOP)


SCENARIOS = {
    name.removeprefix("inject_"): function
    for name, function in globals().items()
    if name.startswith("inject_")
}
LOSSY_SCENARIOS = ("packet_loss", "standard_mix")
REROUTED_SCENARIOS = ("rerouting", *LOSSY_SCENARIOS)
