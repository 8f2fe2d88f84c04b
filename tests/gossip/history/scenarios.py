"""Small simulated jobs that record their history."""

from gradmesh.gossip.testing.quadratic import create_topology, create_weight_test
from gradmesh.gossip.testing.simulator import Simulator
from gradmesh.protocol import GenerationConfig, NetworkConfig, ProtocolSettings
from gradmesh.simulation.faults import FaultPlan, MessageFaults, Partition

WORKERS = (0, 1, 2, 3)
OUTBOUND_ONLY_WORKER = 3
# The requests of worker 0 never reach worker 1 again, so its next push there is refunded.
BROKEN_LINK = Partition(workers=(0,), peers=(1,), direction="outbound", start=0.1)

_SETTINGS = ProtocolSettings(
    rounds=160,
    network=NetworkConfig(liveness_timeout_seconds=0.2, linger_seconds=1),
    generations=GenerationConfig(audit_rounds=30, reset_interval_rounds=20),
)
_MESSAGE_FAULTS = MessageFaults(loss_rate=0.05, duplicate_rate=0.05, reorder_rate=0.05)


def create_simulator(create_observer, *faults, **options):
    topology = create_topology([len(WORKERS)], outbound_only=[OUTBOUND_ONLY_WORKER])
    plan = FaultPlan(messages=_MESSAGE_FAULTS, faults=faults)
    return Simulator(
        create_weight_test(
            _SETTINGS, topology, faults=plan, create_observer=create_observer, **options
        )
    )


def run_job(simulator, after_step=lambda: None):
    """Run to the end under a polling client, and return whether the online audit ever failed."""
    verdicts = set()

    def poll_workers():
        statuses = (worker.get_status() for worker in simulator.workers.values())
        verdicts.update(status.audit.verdict for status in statuses if status)
        after_step()

    simulator.run(poll_workers)
    simulator.queue.run_for(5 * _SETTINGS.network.liveness_timeout_seconds)
    return "failed" in verdicts


def get_rules(findings):
    return {finding.rule for finding in findings}
