"""Tasks that srun starts in a directory of the store, which Slurm itself cannot enter."""

import pytest

from support.system import wait_until

OPTIONS = "--interface eth0 --memory 128M --disk 0"
TASK = "sh -c 'pwd > $0$SLURM_PROCID'"
# Each line writes the files NAME0 and NAME1 into /results.
SCRIPT = f"""
set -e
results=$MAYFLY_ROOT/results
mkdir $results
ln -s $results link
srun --overlap --chdir=$results {TASK} joined
srun --overlap --ntasks 2 --chdir $results -l {TASK} separate
srun --overlap -Dlink -lN 2 -- {TASK} link
srun --overlap -lD$results {TASK} grouped
srun --overlap -N1 -n1 -w node1 srun --overlap -N2 -n2 -w node[0-1] -D $results {TASK} nested
SLURM_WORKING_DIR=$results srun --overlap {TASK} variable
srun --overlap --output=$results/log echo $results
cd $results
cp /bin/sh shell
srun --overlap {TASK} current
srun -J name -n2 --overlap ./shell -c 'pwd > program$SLURM_PROCID'
srun --overlap --chdir /media sh -c '[ $(pwd) = /media ]'
"""


def run_script(slurm, script, options=""):
    (slurm.shared_directory / "script").write_text(script)
    job = slurm.submit_job("--nodes=2", script=f"""mayfly run {OPTIONS} {options} \\
        --mount /tmp/store --stage-out /results results -- bash script""")
    return job.wait_for_end(), job.read_output()


@pytest.mark.parametrize("options", ["", "--no-preload"])
def test_tasks_run_in_their_directory(start_slurm, options):
    slurm = start_slurm(2)
    state, output = run_script(slurm, SCRIPT, options)
    assert state == "COMPLETED" and "chdir" not in output
    results = slurm.shared_directory / "results"
    for name in ["joined", "separate", "link", "grouped", "nested", "variable", "current",
                 "program"]:
        for index in range(2):
            assert (results / f"{name}{index}").read_text() == "/tmp/store/results\n"
    assert (results / "log").read_text() == "/tmp/store/results\n" * 2
    wait_until(lambda: not slurm.find_leftovers())
    assert not list(slurm.hosts["node0"].get_external_path("/tmp").glob("mayfly*"))


def test_preloaded_srun_needs_no_path(start_slurm):
    slurm = start_slurm(2)
    state, output = run_script(slurm, f"""
        set -e; mkdir $MAYFLY_ROOT/results; cd $MAYFLY_ROOT/results
        /usr/bin/srun --overlap -n 2 {TASK} absolute
        srun --overlap -N1 -n1 -w node1 /usr/bin/srun --overlap -N2 -n2 -w node[0-1] {TASK} nested
    """)
    assert state == "COMPLETED" and "chdir" not in output
    assert {path.name for path in slurm.shared_directory.glob("results/*")} == {
        "absolute0", "absolute1", "nested0", "nested1"}


def test_steps_that_slurm_would_lose_are_refused(start_slurm):
    _, output = run_script(start_slurm(2), """
        mkdir $MAYFLY_ROOT/results
        srun --overlap --output=$MAYFLY_ROOT/%t.log true; echo "absolute $?"
        SLURM_STDOUTMODE=$MAYFLY_ROOT/%n.log srun --overlap true; echo "variable $?"
        cd $MAYFLY_ROOT/results
        srun --overlap -e %3N.log true; echo "relative $?"
        srun --overlap --multi-prog programs; echo "multiple $?"
        srun --overlap -o $HOME/%t.log true; echo "outside $?"
    """)
    assert {"absolute 1", "variable 1", "relative 1", "multiple 1", "outside 0"} <= set(
        output.splitlines())
    assert output.count("Slurm cannot") == 4


def test_exec_starts_tasks_in_a_store_of_up(start_slurm):
    job = start_slurm(2).submit_job("--nodes=2", script=f"""
        mayfly up {OPTIONS} --mount /tmp/store && cd /tmp/store
        mayfly exec -- srun --overlap sh -c 'echo "in $(pwd)"'
        cd /; mayfly down""")
    assert job.wait_for_end() == "COMPLETED"
    assert job.read_output().count("in /tmp/store\n") == 2


def test_directory_of_a_later_component_is_refused(start_slurm):
    state, output = run_script(start_slurm(2), "srun -n1 true : -n1 --chdir=$MAYFLY_ROOT true")
    assert state == "FAILED" and "cannot start these tasks" in output


def test_tasks_run_in_their_directory_after_a_restart_of_the_batch_host_node(start_slurm):
    slurm = start_slurm(2)
    state, _ = run_script(slurm, f"""
        mkdir $MAYFLY_ROOT/results
        address=$(mayfly status | awk '$1 == 1 {{print $(NF - 2)}}')
        pkill -KILL -x mayfly-data
        until mayfly status | grep -q dead; do sleep 0.1; done
        until env -u LD_PRELOAD mayfly daemon {OPTIONS} --rank 0 --nodes 2 --mount /tmp/store \\
          --rendezvous $address --secret-file $MAYFLY_STATE_DIR/store.key; do sleep 1; done &
        until env touch $MAYFLY_ROOT/ready; do sleep 0.2; done
        cd $MAYFLY_ROOT/results && srun --overlap {TASK} task""")
    assert state == "COMPLETED"
    assert {path.name for path in slurm.shared_directory.glob("results/*")} == {"task0", "task1"}
