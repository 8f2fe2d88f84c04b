"""Statuses, histories and manifests without a running job."""

from gradmesh.data.config import DataConfig
from gradmesh.job import Job, SiteConfig
from gradmesh.monitoring.history import History, Sample
from gradmesh.protocol import AuditVerdict, MemberStatus, TermStatus, WorkerStatus
from gradmesh.provisioning.manifest import Manifest
from gradmesh.provisioning.topology import create_topology
from tests.training.problems import create_encoding


def create_manifest(site_sizes):
    configs = tuple(SiteConfig(name=name, workers=size) for name, size in site_sizes.items())
    job = Job(data=DataConfig(shards="*"), sites=configs)
    sites, members = create_topology(job, sum(site_sizes.values()))
    return Manifest(
        job_id="job-a",
        job=job,
        sites=sites,
        members=members,
        row_counts=(1,) * len(members),
        encoding=create_encoding(),
        model_layout="",
    )


def create_member(index, site="east", **fields):
    defaults = {"round": 100, "state": "training", "loss": 0.5}
    return MemberStatus(index, site, **(defaults | fields))


def create_status(members, index=0, verdict="passed"):
    return WorkerStatus(
        index=index,
        state="training",
        round=100,
        step_index=400,
        loss=0.5,
        neighbors=(1,),
        membership_version=0,
        audit=AuditVerdict(verdict),
        missing_workers=(),
        members=(*members,),
        clock=98,
        term=TermStatus("0.1", 0),
    )


def create_sample(round_number, **fields):
    defaults = {"site_losses": {"east": 0.5}, "verdict": "passed"}
    counts = {"unreachable_count": 0, "limited_count": 0, "underweighted_count": 0}
    return Sample(round=round_number, time=float(round_number), **(defaults | counts | fields))


def create_history(members, samples, index=0, participation=()):
    status = create_status(members, index)
    return History(
        job_id="job-a", status=status, samples=samples, participation=dict(participation)
    )
