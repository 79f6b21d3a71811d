"""`mayfly run` tells a teardown during its stage-in from the death of its nodes."""

import pytest

from support.posix import MIB
from support.staging import write_files
from support.store import wait_for_exit
from support.system import wait_until

NODE_COUNT = 3


@pytest.fixture
def job(store, tmp_path):
    """A job whose blocking stage-in has begun, and needs a minute."""
    write_files(tmp_path / "input", {"frames": 12 * MIB})
    process = store.spawn_cli("run", *store.get_options(NODE_COUNT), "--staging", "blocking",
                              "--archive-bandwidth", "200K", "--stage-in", tmp_path / "input",
                              "/raw", "--", "true")
    wait_until(lambda: store.run_cli("status", expected_code=None).returncode == 0)
    wait_until((store.get_mounts()[0] / "raw").exists)
    return process


def test_teardown_is_no_fault(store, job):
    store.run_cli("down")
    output = wait_for_exit(job, 122).stderr
    assert "the store was torn down during the stage-in" in output
    assert "data is unavailable" not in output
    assert output.count(" died") < NODE_COUNT  # A status may be taken while the first ones exit.


def test_deaths_of_all_nodes_are_faults(store, job):
    for rank in range(NODE_COUNT):
        store.kill_node(rank)
    output = wait_for_exit(job, 122).stderr
    assert output.count(" died") == NODE_COUNT
    assert "torn down" not in output
