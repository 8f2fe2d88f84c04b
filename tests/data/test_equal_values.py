"""Equal values encode equally in every Arrow type and in their usual CSV spellings."""

import csv
import io
import random
import uuid
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal

import msgspec
import numpy as np
import pyarrow as pa
import pytest
import xxhash

from gradmesh.data.config import DataConfig
from gradmesh.data.encoding import CategoricalFeature, FeatureEncoding
from gradmesh.data.merged_statistics import merge_frequencies, merge_statistics
from gradmesh.data.reader import read_all
from gradmesh.data.statistics import compute_statistics
from gradmesh.errors import InputError

VALUE_COUNT = 12
TEXT_TYPES = [pa.string(), pa.large_string(), pa.string_view()]
BINARY_TYPES = [pa.binary(), pa.large_binary(), pa.binary_view()]


def create_arrays(values, *data_types):
    return [pa.array(values, data_type) for data_type in data_types]


def format_values(values, *templates):
    return [[template.format(value) for value in values] for template in templates]


def generate_booleans(generator):
    values = [False, True, *generator.choices([False, True], k=VALUE_COUNT)]
    spellings = ["f t", "F T", "false true", "False True", "FALSE TRUE", "0 1", "0.0 1.0", "N Y"]
    return [
        pa.array(values),
        *create_arrays(list(map(int, values)), pa.int8(), pa.float32(), pa.bool8()),
        *([pair.split()[value] for value in values] for pair in [*spellings, "no yes"]),
    ]


def generate_small_integers(generator):
    values = [0, *generator.sample(range(-128, 128), VALUE_COUNT)]
    decimals = [
        pa.decimal32(5, 2),
        pa.decimal64(12, 0),
        pa.decimal128(38, 18),
        pa.decimal256(50, 9),
    ]
    return [
        *create_arrays(values, pa.int8(), pa.int16(), pa.int32(), pa.int64(), *decimals),
        *(pa.array(np.array(values, dtype)) for dtype in (np.float16, np.float32, np.float64)),
        *format_values(values, "{}", "{:+}", " {} ", "{}.", "{:.3f}", "{:.18e}", "{:.5E}"),
    ]


def generate_long_integers(generator):
    values = generator.sample(range(10**15, 9 * 10**15, 5), VALUE_COUNT)
    shortest = [np.format_float_scientific(value) for value in values]
    return [
        *create_arrays(values, pa.int64(), pa.uint64(), pa.float64(), pa.decimal128(38, 10)),
        *format_values(values, "{}", "{:.1f}", "{:.18e}"),
        shortest,
        [text.replace("e+", "E") for text in shortest],
    ]


def generate_fractions(generator):
    values = [
        Decimal(generator.randrange(-9999, 9999)).scaleb(-generator.randrange(1, 12))
        for _ in range(VALUE_COUNT)
    ]
    floats = list(map(float, values))
    return [
        *create_arrays(floats, pa.float64(), pa.float32()),
        *create_arrays(values, pa.decimal128(20, 11), pa.decimal256(60, 30)),
        *format_values(values, "{}", "{:f}", "{:.14f}"),
        *format_values(floats, "{}"),
        [f"{value:f}".removeprefix("0") for value in values],
    ]


def generate_durations(generator):
    seconds = generator.sample(range(10**6), VALUE_COUNT)
    values = [timedelta(seconds=value) for value in seconds]
    types = map(pa.duration, ("s", "ms", "us", "ns"))
    return [*create_arrays(values, *types), *format_values(seconds, "{}")]


def generate_timestamps(generator):
    seconds = generator.sample(range(-(10**8), 2 * 10**9), VALUE_COUNT)
    values = [datetime.fromtimestamp(value, UTC) for value in seconds]
    local_values = [value.astimezone(timezone(timedelta(hours=-8))) for value in values]
    units, zones = ("s", "ms", "us", "ns"), (None, "UTC", "Asia/Tokyo")
    return [
        *create_arrays(values, *(pa.timestamp(unit, zone) for unit in units for zone in zones)),
        *format_values(values, "{}", "{:%F %T}", "{:%FT%T.000Z}", "{:%F %T UTC}", "{:%F %T+00}"),
        *format_values(local_values, "{}", "{:%F %T.000 %z}", "{:%F %T.0000000 -08:00}"),
    ]


def generate_dates(generator):
    times = list(map(datetime.fromordinal, generator.sample(range(710_000, 740_000), VALUE_COUNT)))
    return [
        *create_arrays([time.date() for time in times], pa.date32(), pa.date64()),
        pa.array(times, pa.timestamp("ns")),
        *format_values(times, "{:%F}", "{}", "{:%FT%TZ}"),
    ]


def generate_times(generator):
    seconds = generator.sample(range(0, 86_400, 5), VALUE_COUNT)
    values = [datetime.fromtimestamp(value, UTC).time() for value in seconds]
    return [
        *create_arrays(values, pa.time32("s"), pa.time32("ms"), pa.time64("us"), pa.time64("ns")),
        *format_values(values, "{}", "{}.0000000"),
    ]


def generate_text(generator):
    values = ["é" + "".join(generator.choices("abcxyz", k=4)) for _ in range(VALUE_COUNT)]
    encoded = [value.encode() for value in values]
    return [
        *create_arrays(values, *TEXT_TYPES, pa.dictionary(pa.int8(), pa.string())),
        *create_arrays(encoded, *BINARY_TYPES, pa.binary(6), pa.dictionary(pa.int8(), pa.binary())),
        *format_values(values, "{}", "{:10}"),
        [value.upper() for value in values],
        [value.replace("é", "e\u0301") for value in values],
    ]


def generate_uuids(generator):
    values = [uuid.UUID(int=generator.getrandbits(bits)) for bits in [4] + [128] * VALUE_COUNT]
    return [
        *create_arrays([value.bytes for value in values], pa.uuid(), pa.binary(16), *BINARY_TYPES),
        *format_values(values, "{}", "{{{}}}", "{.hex}", "\\x{.hex}", "0x{.hex}"),
        [str(value).upper() for value in values],
    ]


INFERRED_KINDS = {
    generate_booleans: "numeric",
    generate_small_integers: "numeric",
    generate_long_integers: "numeric",
    generate_fractions: "numeric",
    generate_durations: "numeric",
    generate_timestamps: "timestamp",
    generate_dates: "timestamp",
    generate_text: "categorical",
    generate_uuids: "categorical",
}


@pytest.fixture
def write_variants(write_file):
    """Write each array as Parquet and each list as CSV, with a null in an additional row."""

    def write_variant(index, values):
        labels = np.arange(len(values) + 1) % 2
        if isinstance(values, pa.Array):
            column = pa.concat_arrays([values, pa.nulls(1, values.type)])
            return write_file(f"{index}.parquet", {"x": column, "label": labels})
        null_text = ["", "NULL", "\\N", "NaN", "<NA>"][index % 5]
        stream = io.StringIO()
        rows = zip([*values, null_text], labels, strict=True)
        csv.writer(stream).writerows([("x", "label"), *rows])
        return write_file(f"{index}.csv", stream.getvalue())

    return lambda variants: [write_variant(*item) for item in enumerate(variants)]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("generate_variants", "categorical"),
    [(function, None) for function in INFERRED_KINDS]
    + [(function, ("x",)) for function in (*INFERRED_KINDS, generate_times)],
)
def test_equal_values_encode_equally(
    write_variants, fit_encoding, generate_variants, categorical, seed
):
    variants = generate_variants(random.Random(seed))
    paths = write_variants(variants)
    encoding = fit_encoding(*paths, categorical=categorical)
    kind = "categorical" if categorical else INFERRED_KINDS[generate_variants]
    assert len(getattr(encoding, f"{kind}_features")) == 1
    expected = read_all(paths[0], encoding)
    if kind == "categorical":
        assert len(np.unique(expected.categorical)) == len(set(variants[-1])) + 1
    for path, variant in zip(paths, variants, strict=True):
        own_encoding = fit_encoding(path, categorical=categorical)
        for actual in (read_all(path, encoding), read_all(paths[0], own_encoding)):
            assert actual.categorical.tolist() == expected.categorical.tolist(), variant
            assert actual.numeric == pytest.approx(expected.numeric, abs=1e-6), variant


@pytest.mark.parametrize(
    "shards", [[["F", "0", "T", "1"]], [["F", "N"]], [["F", "F"], ["M", "F"]], [["Y", "N"], ["U"]]]
)
def test_letter_codes_are_not_booleans(write_variants, fit_encoding, shards):
    paths = write_variants(shards)
    encoding = fit_encoding(*paths, categorical=("x",) if "0" in shards[0] else None)
    buckets = np.concatenate([read_all(path, encoding).categorical[:-1, 0] for path in paths])
    assert len(set(buckets)) == len({key for shard in shards for key in shard})


def test_letter_among_numbers_is_not_a_boolean(write_variants, fit_encoding):
    clean, invalid = write_variants([["1.5", "2"], ["1.5", "N"]])
    with pytest.raises(InputError, match="data row 2: the value is not a number"):
        read_all(invalid, fit_encoding(clean))


def test_frequencies_of_boolean_keys_cover_all_spellings(write_variants):
    config = DataConfig(shards="*", categorical=("x",))
    paths = write_variants([["t", "t", "f"], pa.array([True, True, False])])
    shards = [compute_statistics(path, config) for path in paths]
    frequencies = merge_frequencies(shards, config, merge_statistics(shards, config))
    assert sorted(frequencies.values()) == [0.25, 0.25, 0.5]


def test_precision_of_a_constant_does_not_identify_its_site(write_variants, fit_encoding):
    paths = write_variants([pa.array([0.1] * 3, pa.float32()), ["0.1"] * 3])
    assert np.abs(read_all(paths[0], fit_encoding(*paths)).numeric[:, 0]).max() < 1e-6


@pytest.mark.parametrize(
    ("values", "keys"),
    [
        (["T", "1.50", "4.00000E+15", "-0", "007"], ["t", "1.50", "4.00000e+15", "-0", "7"]),
        (["0xAB", "2024-01-31T00:00:00Z"], ["0xab", "2024-01-31t00:00:00z"]),
        (pa.array([b"A\x01", b"b"], pa.large_binary()), ["a\x01", "b"]),
    ],
)
def test_version_1_encoding_keeps_its_buckets(write_variants, values, keys):
    features = (CategoricalFeature(name="x", bucket_count=10**9),)
    encoding = FeatureEncoding(
        format_version=1, label="label", positive_rate=0.5, categorical_features=features
    )
    expected = [xxhash.xxh3_64_intdigest(key.encode()) % 10**9 for key in [*keys, ""]]
    assert read_all(*write_variants([values]), encoding).categorical[:, 0].tolist() == expected


def test_encoding_has_the_version_of_its_statistics(write_variants):
    config = DataConfig(shards="*")
    current = compute_statistics(*write_variants([["a", "b"]]), config)
    previous = msgspec.structs.replace(current, format_version=1, path="previous.json")
    assert merge_statistics([previous], config).format_version == 1
    with pytest.raises(InputError, match=r"previous\.json: .*older release"):
        merge_statistics([current, previous], config)
