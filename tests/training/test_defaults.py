import msgspec
import pytest

from gradmesh.data.encoding import FeatureEncoding
from gradmesh.errors import InputError
from gradmesh.job import Job, load_job
from gradmesh.training.regularization import resolve_l2
from tests.training.problems import create_encoding


def load_text(directory, text):
    (directory / "job.toml").write_text(f'data.shards = "*"\n{text}')
    return load_job(directory / "job.toml")


def test_stored_job_has_explicit_values(tmp_path):
    job = msgspec.json.decode(msgspec.json.encode(load_text(tmp_path, "")), type=Job)
    assert (job.training.optimizer, job.tracking.share_bits) == ("soap", None)
    assert job.training.learning_rate and job.training.validation_fraction
    assert job.create_protocol_settings().validation_rounds


def test_explicit_rounds_run_in_full_on_all_rows(tmp_path):
    job = load_text(tmp_path, 'training = {rounds = 2000, optimizer = "adam", epsilon = 1e-4}')
    assert (job.training.optimizer, job.training.epsilon) == ("adam", 1e-4)
    assert job.training.validation_fraction == job.create_protocol_settings().validation_rounds == 0


@pytest.mark.parametrize(
    "text",
    [
        "training.refinement_rounds = 0",
        "network.neighbor_count = 4",
        "tracking.push_fraction = 0.5",
        "generations.audit_rounds = 9",
        "influence.quarantine_rounds = 9",
        "training.validation_fraction = 0",
    ],
)
def test_key_without_effect_is_refused(tmp_path, text):
    with pytest.raises(InputError, match=text.split()[0]):
        load_text(tmp_path, text)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("", 8 / 1_024_000),
        ('model.kind = "mlp"', 8 / 1_024_000),
        ('model.kind = "mlp"\ntraining.rounds = 900', 3 * 8 / 1_024_000),
        ('model.kind = "mlp"\ntraining.rounds = 3000000', 0.004 * 0.3 * 500 / 1_024_000**0.5),
        ("model.l2 = 0", 0),
        ('model.factory = "custom:create_trainer"', None),
    ],
)
def test_default_penalty_grows_with_the_epochs_of_a_network(tmp_path, text, expected):
    job = load_text(tmp_path, text)
    encoding = FeatureEncoding(label="label", positive_rate=0.1, effective_row_count=1_024_000)
    model, _ = resolve_l2(job.model, job.training, (), object(), encoding, [102_400] * 10)
    assert model.l2 == pytest.approx(expected)


@pytest.mark.parametrize(
    ("text", "expected"), [("", 700), ("model.l2 = 1e-4", 0), ('model.initial = "a"', 0)]
)
def test_default_penalty_of_a_continuous_network_has_a_warmup(tmp_path, text, expected):
    job = load_text(tmp_path, f'training.mode = "continuous"\nmodel.kind = "mlp"\n{text}')
    encoding = FeatureEncoding(label="label", positive_rate=0.1, effective_row_count=1_024_000)
    _, training = resolve_l2(job.model, job.training, (), object(), encoding, [102_400] * 10)
    assert training.l2_warmup_rounds == expected


@pytest.mark.parametrize(
    ("rate", "column_count", "precision"),
    [(0.001, 1, 2), (0.997, 3, 6), (0.012, 1, 4), (0.2, 5, 24)],
)
def test_a_logistic_model_has_a_lower_penalty_only_for_a_rare_label(
    tmp_path, rate, column_count, precision
):
    job, encoding = (
        load_text(tmp_path, "training.rounds = 900"),
        create_encoding(1, column_count, 999),
    )
    encoding = msgspec.structs.replace(encoding, positive_rate=rate, effective_row_count=1_024_000)
    model, _ = resolve_l2(job.model, job.training, (), object(), encoding, [102_400] * 10)
    assert model.l2 * 1_024_000 == pytest.approx(precision)


def test_the_warmup_of_the_penalty_counts_the_rows_that_are_read(tmp_path):
    job = load_text(tmp_path, 'training.mode = "continuous"\nmodel.kind = "mlp"')
    encoding = FeatureEncoding(label="label", positive_rate=0.1, effective_row_count=1_024_000)
    _, training = resolve_l2(job.model, job.training, (), object(), encoding, [10_240] * 10)
    assert training.l2_warmup_rounds == 70


def test_overlap_is_off_by_default_and_lowers_the_default_rate(tmp_path):
    default, overlapped = (load_text(tmp_path, text) for text in ("", "tracking.overlap = true"))
    assert overlapped.tracking.overlap and not default.tracking.overlap
    assert overlapped.training.learning_rate < default.training.learning_rate


def test_a_training_loop_cannot_overlap(tmp_path):
    with pytest.raises(InputError, match=r"tracking\.overlap"):
        load_text(tmp_path, 'model.kind = "external"\ntracking.overlap = true')
