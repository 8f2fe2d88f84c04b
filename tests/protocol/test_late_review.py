"""A co-signer can get the first version of an amended term before it has reviewed that round."""

from gradmesh.protocol.exchange.cosigner import Cosigner
from gradmesh.protocol.exchange.review import Reviewer
from tests.protocol.cluster import list_events, run_until
from tests.protocol.test_recovery import amend_job, start_job, start_workers, stop_workers
from tests.verification.test_planted_bugs import wrap_function


def test_a_late_cosigner_still_has_the_reports_of_removed_workers(monkeypatch):
    simulator, removed, late_reviewers, reviewed = start_job(42), range(22), {}, []
    stop_workers(simulator, removed)
    for index in removed:
        amend_job(simulator, "remove", index)

    def start_review(original, cosigner, now):
        is_late = (
            late_reviewers.setdefault(cosigner._term, cosigner._reviewer) is cosigner._reviewer
        )
        return (
            None
            if is_late and cosigner._pulled_id.term < cosigner._term
            else original(cosigner, now)
        )

    def repeat_round(original, reviewer, parent, *arguments):
        if reviewer is late_reviewers[reviewer.term] and reviewer._votes.is_amended(parent):
            reviewed.append(parent)
        return original(reviewer, parent, *arguments)

    wrap_function(monkeypatch, Cosigner, "_start_review", start_review)
    wrap_function(monkeypatch, Reviewer, "repeat_round", repeat_round)
    start_workers(simulator, removed)

    run_until(simulator, lambda: reviewed, 20)
    simulator.queue.run_for(0.1)

    assert not list_events(simulator, "refused_version")
