"""Records what workers log, send and publish, and checks the promises against that record.

The package shares no code with the protocol, its kernels or the audit, so that one bug cannot hide
in both. It relies on the order of events within each worker, never on a clock.
"""

from gradmesh.verification.gossip_history.checker import check_history
from gradmesh.verification.gossip_history.files import FileRecorder
from gradmesh.verification.gossip_history.recorder import History
from gradmesh.verification.gossip_history.report import Finding, HistoryReport

__all__ = ["FileRecorder", "Finding", "History", "HistoryReport", "check_history"]
