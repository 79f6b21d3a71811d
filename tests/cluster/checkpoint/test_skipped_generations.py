"""A declared generation that is overwritten before its copy, without space for a clone."""

import pytest

from support.expected_failures import require_success
from support.store import wait_for_exit

# The part takes two thirds of the store, and its copy at least 1.5 s.
SCRIPT = """cd "$MAYFLY_ROOT"; mkdir -p state
head -c 30M /dev/urandom > state/part
echo 1 > state/DONE
dd if=/dev/urandom of=state/part bs=1M seek=29 count=1 conv=notrunc status=none
for _ in $(seq 600); do [ -e "$0" ] || sleep 0.05; done
rm state/part"""


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="an overwrite without a clone does not wait for the copy")
def test_generation_outlasts_an_overwrite_without_space_for_a_clone(store, tmp_path):
    job = store.spawn_cli(
        "run", *store.get_options(2), "--memory", "128M", "--disk", "0", "--archive-bandwidth",
        "20M", "--checkpoint", "/state", tmp_path / "state", "--checkpoint-marker", "DONE", "--",
        "sh", "-ec", SCRIPT, tmp_path / "proceed")
    outcome = next(line for line in job.stderr if "skipped" in line or "committed" in line)
    (tmp_path / "proceed").touch()
    with require_success():
        wait_for_exit(job)
    assert "skipped" not in outcome
