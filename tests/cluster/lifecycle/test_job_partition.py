"""COMMAND ends while the host of `mayfly run` is cut off."""

import time

SCRIPT = """
exec mayfly run --interface eth0 --memory 128M --disk 0 --staging blocking \
  --stage-out / results -- bash -ec '
    echo data > $MAYFLY_ROOT/file; echo written
    until [ -e proceed ]; do sleep 0.1; done'
"""


def test_stage_out_waits_until_the_partition_has_healed(start_slurm):
    slurm = start_slurm(4)
    job = slurm.submit_job("--nodes=4", "--no-kill", script=SCRIPT)
    job.wait_for_output("written")
    slurm.isolate_node("node0")
    time.sleep(5)  # Until then, the last heartbeat proves the ownership.
    (slurm.shared_directory / "proceed").touch()
    job.wait_for_output("most nodes do not answer")
    slurm.heal_partitions()
    assert job.wait_for_end(120) == "COMPLETED"
    assert (slurm.shared_directory / "results/file").read_text() == "data\n"
