"""An upgrade without free space."""

import pytest
from msgspec.structs import replace

from tests.compatibility.archives import create_context, extract_job, read_files, read_start
from tests.compatibility.test_conversion import copy_log, upgrade_disk


@pytest.mark.parametrize(("name", "release"), [("fraud_run", "0.3.0"), ("absence_run", "0.5.0")])
@pytest.mark.usefixtures("private_tmpfs")
def test_a_conversion_without_space_leaves_the_old_log(workspace, name, release):
    extract_job(name, release)
    expected, context = read_start("run/workers/0")[0].hard_state, create_context("run/workers/0")
    disk = copy_log("run/workers/0")
    disk.is_full = True
    with pytest.raises(OSError, match="No space left"):
        upgrade_disk(disk, context, expected.owner)

    disk.is_full = False
    for path, content in read_files("run/workers/0").items():
        assert disk.read(path.name, 0, len(content) + 1) == content
    hard_state = upgrade_disk(disk, context, expected.owner).hard_state
    assert hard_state == replace(expected, is_trusted=False)
