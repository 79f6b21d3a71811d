"""What a job with a checkpoint checks and claims when it starts."""

import signal
import sys

import pytest

from support.precopies import kill_job, write_contents
from support.store import Store, wait_for_exit
from support.system import find_processes, signal_processes, wait_until

WAIT_FOR_KILL = "while kill -0 $PPID; do sleep 0.2; done"


def make_command(script):
    return ["--", "sh", "-ec", f'cd "$MAYFLY_ROOT"; {script}']


def test_directory_that_is_staged_in_and_out_keeps_its_checkpoint(store, tmp_path):
    project = tmp_path / "project"
    write_contents(project, {"input": b"input"})
    options = ["--stage-in", project, "/work", "--stage-out", "/work", project,
               "--checkpoint", "/state", project / "saved"]
    for generation in range(2):
        store.run_job(2, *options, *make_command(f"mkdir -p state; echo {generation} > state/data"))
        assert (project / "saved/data").read_text() == f"{generation}\n"


@pytest.mark.parametrize("results_path, report_path", [("missing/../results", "report"),
                                                       ("saved/../results", "report"),
                                                       ("results", "saved/report")])
def test_killed_job_resumes_with_unusual_paths(store, tmp_path, results_path, report_path):
    (tmp_path / "saved").mkdir()
    options = ["--checkpoint", "/state", tmp_path / "saved", "--report", tmp_path / report_path,
               "--stage-out", "/results", f"{tmp_path}/{results_path}"]
    job = store.spawn_cli("run", *store.get_options(2), *options, *make_command(
        f"mkdir -p state results; echo 1 > results/sum; echo > state/done; {WAIT_FOR_KILL}"))
    wait_until((tmp_path / "saved/done").exists)
    kill_job(store, job)
    store.run_job(2, *options, *make_command("cat state/done; mkdir results; echo 2 > results/sum"))
    store.run_cli("verify", tmp_path / report_path)


def test_second_job_is_refused_while_the_first_restores(store, tmp_path):
    options = ["--checkpoint", "/state", tmp_path / "saved"]
    store.run_job(2, *options, *make_command("mkdir state; head -c 32M /dev/urandom > state/part"))
    first = store.spawn_cli("run", *store.get_options(2), *options, "--staging", "blocking",
                            "--archive-bandwidth", "1M", "--", "true")
    assert any("has a committed checkpoint" in line for line in first.stderr)
    with Store(tmp_path / "second") as second:
        result = second.run_job(2, *options, "--", "true", expected_code=122)
    assert "belongs to a job that is running" in result.stderr
    first.send_signal(signal.SIGINT)
    wait_for_exit(first, None)
    assert not (tmp_path / "saved/.mayfly-checkpoint/lock").exists()


@pytest.mark.parametrize("second_job_id, expected_code", [("1", 0), ("2", 122)])
def test_requeued_job_ignores_only_its_own_lock(store, tmp_path, second_job_id, expected_code):
    options = ["--checkpoint", "/state", tmp_path / "saved"]
    store.environment["SLURM_JOB_ID"] = "1"
    first = store.spawn_cli("run", *store.get_options(2), *options,
                            *make_command(f"mkdir state; echo > state/done; {WAIT_FOR_KILL}"))
    lock = tmp_path / "saved/.mayfly-checkpoint/lock"
    wait_until((tmp_path / "saved/done").exists)
    heartbeat_ns = lock.stat().st_mtime_ns
    wait_until(lambda: lock.stat().st_mtime_ns != heartbeat_ns)
    signal_processes(find_processes(store.directory), signal.SIGSTOP)
    try:
        with Store(tmp_path / "second") as second:
            second.environment |= {"SLURM_JOB_ID": second_job_id, "SLURM_RESTART_COUNT": "1"}
            second.run_job(2, *options, "--", "true", expected_code=expected_code)
    finally:
        kill_job(store, first)


# Keeps a restored file while the store is full, until the drain has tried to replace its source.
FULL_STORE_PROGRAM = """
import contextlib, itertools, os, pathlib, shutil, sys, time
os.chdir(os.environ["MAYFLY_ROOT"])
os.rename("state/part", "previous")
pathlib.Path("state/part").write_text("new")
pathlib.Path("marker").write_text("2")
os.mkdir("scratch")
with contextlib.suppress(OSError):
    for index in itertools.count():
        pathlib.Path(f"scratch/{index}").write_bytes(b"x" * (1 << 20))
os.rename("marker", "state/DONE")
while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
shutil.rmtree("scratch")
with open("previous", "rb") as file:
    file.seek(-1, os.SEEK_END)
    assert file.read() == b"\\n"
os.unlink("previous")
"""


def test_commit_in_a_full_store_keeps_the_source_of_a_restored_file(store, tmp_path):
    options = ["--checkpoint", "/state", tmp_path / "saved", "--checkpoint-marker", "DONE"]
    write_contents(tmp_path / "saved", {"part": b"\n" * (32 << 20), "DONE": b"1"})
    job = store.spawn_cli("run", *store.get_options(2), *options, "--memory", "128M", "--disk", "0",
                          "--archive-bandwidth", "4M", "--", sys.executable, "-c",
                          FULL_STORE_PROGRAM, tmp_path / "proceed")
    assert any("commit" in line and "/state" in line for line in job.stderr)
    (tmp_path / "proceed").touch()
    wait_for_exit(job)
    assert (tmp_path / "saved/part").read_text() == "new"
