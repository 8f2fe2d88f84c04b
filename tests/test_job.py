"""A bad job, shard or fault file gets a message with the file, the key and the remedy."""

import pytest

from gradmesh.errors import InputError
from gradmesh.launcher.train import train_job
from gradmesh.provisioning.preflight import check_job
from gradmesh.provisioning.provision import provision_job
from gradmesh.provisioning.statistics_file import write_statistics

DATA = '[data]\nshards = "shards/*"\n'
SITES = 'sites = [{name = "a", workers = 1, %s}, {name = "b", workers = 2, %s}]\n' + DATA
BAD_JOBS = [
    ("", "data is missing; add it"),
    ("[data", "invalid TOML"),
    (DATA + "lable = 'y'", "unknown key data.lable; did you mean 'label'?"),
    (DATA + "rounds = 5", "unknown key data.rounds; use one of: shards"),
    (DATA + "[trainig]", "unknown key trainig; did you mean 'training'?"),
    (DATA + "[training]\nrounds = 0", "training.rounds: expected `int` >= 1"),
    (DATA + "[training]\nrounds = '5'", "training.rounds: expected `int`, got `str`"),
    (DATA + "[training]\nlearning_rate = nan", "training.learning_rate"),
    (DATA + "[training]\noptimizer = 'lion'", "use one of: adam, adamw, momentum, sgd"),
    (DATA + "[training]\nweight_decay = 0.1", 'set training.optimizer = "adamw"'),
    (DATA + "[model]\nhidden_sizes = [8]", 'set model.kind = "mlp"'),
    (DATA + "[model]\nkind = 'mlp'\nhidden_sizes = [8, 0]", "model.hidden_sizes[1]"),
    (DATA + "[model]\nkind = 'mlp'\nfactory = 'a:b'", "remove one of them"),
    (DATA + "[model]\nfactory = 'no_such_module:b'", "model.factory"),
    (DATA + "[network]\nliveness_timeout_seconds = 25", "network.start_timeout_seconds = 20"),
    (DATA + "[network]\noutbound_only = [3]", "use indexes from 0 to 2"),
    (DATA + "[network]\noutbound_only = [0, 1, 2]", "sites ['default'] have no dial path"),
    (DATA + "[generations]\naudit_rounds = 9", "remove generations.audit_rounds; since"),
    (DATA + "[influence]\nallowances = {x = 2}", "influence.allowances"),
    (DATA + "[influence]\nallowances = {1 = 0.5}", "influence.allowances"),
    (DATA + "ignore = ['label']", "both data.label and data.ignore"),
    (DATA + "label = 'fraud'", "'fraud'"),
    (DATA + "holdout = 'absent.csv'", "data.holdout"),
    ('[data]\nshards = "parts/*"', "data.shards: 'parts/*' matches no file"),
    (DATA + "[[sites]]\nname = 'a'\nworkers = 2", "add up to 2, but there are 3 shards"),
    (DATA + "[[sites]]\nname = 'a'\nworker = 3", "sites[0].worker; did you mean 'workers'?"),
    (SITES % ("dials = ['bb']", "dials = []"), "sites[0].dials: no site is named 'bb'"),
    (SITES % ("dials = ['a']", "dials = ['b']"), "sites ['a'] have no dial path"),
    (SITES.replace('"b"', '"a"') % ("dials = []", "dials = []"), "'a' is used twice"),
]
BAD_ADDRESSES = [
    (DATA, "add a [[sites]] table"),
    (SITES % ("addresses = []", "addresses = []"), "sites[0].addresses has 0 entries"),
    (SITES % ("addresses = ['h']", "addresses = ['h:2', 'h:3']"), "'h' is invalid"),
    (SITES % ("addresses = ['h:99999']", "addresses = ['h:2', 'h:3']"), "'h:99999' is invalid"),
    (SITES % ("addresses = ['h:2']", "addresses = ['h:2', 'h:3']"), "h:2 is used 2 times"),
]
BAD_FAULTS = [
    ("[messages]\nloss = 0.1", "messages.loss; did you mean 'loss_rate'?"),
    ("faults = [{kind = 'kil', workers = [0]}]", "faults[0].kind"),
    ("faults = [{workers = [0]}]", "faults[0].kind is missing"),
    ("faults = [{kind = 'slow', workers = [0], sped = 1}]", "did you mean 'speed'?"),
    ("faults = [{kind = 'kill', workers = [9]}]", "names the workers [9]"),
    ("faults = [{kind = 'kill', workers = [0], start = 0.5, end = 0.1}]", "less than start"),
    ("faults = [{kind = 'power_loss', workers = [0]}]", "use `gradmesh simulate`"),
]


@pytest.fixture(autouse=True)
def write_shards(workspace):
    for index in range(3):
        workspace.write_unit_shard(f"shards/{index}.csv", index, 3)


def assert_refused(workspace, function, arguments, path, expected):
    with pytest.raises(InputError) as error:
        function(arguments[0], workspace.path / "output", *arguments[1:])
    assert str(path) in str(error.value)
    assert expected in str(error.value)
    assert not (workspace.path / "output").exists()


@pytest.mark.parametrize(("text", "expected"), BAD_JOBS)
def test_a_bad_job_is_refused_before_anything_is_written(workspace, text, expected):
    path = workspace.write_file("job.toml", text)
    assert_refused(workspace, train_job, [path], path, expected)


@pytest.mark.parametrize(("text", "expected"), BAD_ADDRESSES)
def test_bad_addresses_are_refused(workspace, text, expected):
    path = workspace.write_file("job.toml", text)
    assert_refused(workspace, provision_job, [path], path, expected)


@pytest.mark.parametrize(("text", "expected"), BAD_FAULTS)
def test_a_bad_fault_file_is_refused(workspace, text, expected):
    job_path, path = workspace.write_file("job.toml", DATA), workspace.write_file("f.toml", text)
    assert_refused(workspace, train_job, [job_path, path], path, expected)


def test_a_bad_shard_is_named_with_its_column(workspace):
    path = workspace.write_file("shards/1.csv", "x00,x01,x02,label\n1,2,3,0\n1,2,3,0.5\n")
    assert_refused(workspace, train_job, [workspace.write_file("job.toml", DATA)], path, "'label'")


def test_a_site_dials_all_by_default_and_an_undialed_site_does_not_listen(workspace):
    text = "\ufeff" + SITES % ("addresses = []", "dials = ['b']")
    manifest = check_job(workspace.write_file("job.toml", text)).manifest
    assert [site.dials for site in manifest.sites] == [("a", "b"), ("b",)]
    manifest = check_job(
        workspace.write_file("job.toml", SITES % (("dials = ['b']",) * 2))
    ).manifest
    assert [member.is_dialable for member in manifest.members] == [False, True, True]


def test_statistics_files_give_the_same_encoding_as_the_shards(workspace):
    job_path, directory = workspace.write_file("job.toml", DATA), workspace.path / "statistics"
    for shard in (workspace.path / "shards").iterdir():
        header, rows = shard.read_text().split("\n", 1)
        shard.write_text(f"{header}\n{10 * rows}")
        write_statistics(job_path, shard, directory / f"{shard.stem}.json")
    assert check_job(job_path, directory).manifest.encoding == check_job(job_path).manifest.encoding
    workspace.write_file("job.toml", DATA + "categorical = ['x00']")
    with pytest.raises(InputError, match="run `gradmesh statistics` again"):
        check_job(job_path, directory)


def test_allowances_are_keyed_by_the_worker_index(workspace):
    path = workspace.write_file("job.toml", DATA + "[influence]\nallowances = { 2 = 5.0 }")
    assert check_job(path).manifest.job.influence.allowances == {2: 5.0}
