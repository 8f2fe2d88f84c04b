"""Any flipped bit in a certificate gives an error that callers handle."""

import dataclasses
import ssl
from contextlib import suppress
from pathlib import Path

import pytest

from gradmesh.errors import GradmeshError
from gradmesh.provisioning.kit import load_kit
from gradmesh.transport.certificates import check_credentials, verify_signature
from tests.worker.jobs import provision_weight_job

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def credentials(workspace):
    provision_weight_job(workspace, 1, rounds=20)
    return load_kit(Path("kits/worker-0")).credentials


def flip_each_bit(pem):
    content = ssl.PEM_cert_to_DER_cert(pem.decode())
    for bit in range(8 * len(content)):
        damaged = (int.from_bytes(content) ^ 1 << bit).to_bytes(len(content))
        yield ssl.DER_cert_to_PEM_cert(damaged).encode()


def test_a_damaged_certificate_is_refused(credentials):
    for pem in flip_each_bit(credentials.certificate_pem):
        with pytest.raises(GradmeshError):
            check_credentials(dataclasses.replace(credentials, certificate_pem=pem))


def test_a_damaged_authority_raises_only_value_error(credentials):
    for pem in flip_each_bit(credentials.authority_pem):
        with suppress(ValueError):
            assert not verify_signature(pem, "manifest", b"", bytes(64))
