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


def test_staged_in_file_below_the_checkpoint_is_committed(store, tmp_path):
    write_contents(tmp_path / "input", {"restart/mesh": b"mesh"})
    options = ["--stage-in", tmp_path / "input", "/case",
               "--checkpoint", "/case/restart", tmp_path / "saved"]
    store.run_job(2, *options, *make_command("echo 1 > case/restart/fields"))
    assert (tmp_path / "saved/mesh").read_bytes() == b"mesh"
    store.run_job(2, *options, *make_command("echo refined > case/restart/mesh"))
    assert store.run_job(2, *options, *make_command("cat case/restart/*")).stdout == "1\nrefined\n"


@pytest.mark.parametrize("rules", [[], ["--exclude", "mesh"]])
def test_stage_in_does_not_restore_a_deleted_checkpoint_file(store, tmp_path, rules):
    write_contents(tmp_path / "input", {"state/todo/1": b"1", "state/mesh/grid": b"2"})
    options = ["--stage-in", tmp_path / "input", "/",
               "--checkpoint", "/state", tmp_path / "saved", *rules]
    store.run_job(2, *options, *make_command("mv state/todo state/finished"))
    result = store.run_job(2, *options, *make_command("cd state; echo */*"))
    assert result.stdout == "finished/1 mesh/grid\n"


def test_stage_in_has_the_files_that_no_commit_has_seen(store, tmp_path):
    write_contents(tmp_path, {"input/state/mesh": b"1", "saved/weights": b"2"})
    options = ["--stage-in", tmp_path / "input", "/",
               "--checkpoint", "/state", tmp_path / "saved", "--checkpoint-marker", "done"]
    job = store.spawn_cli("run", *store.get_options(2), *options,
                          *make_command(f"echo; {WAIT_FOR_KILL}"))
    job.stdout.readline()
    kill_job(store, job)
    assert store.run_job(2, *options, *make_command("cat state/*")).stdout == "12"
    write_contents(tmp_path, {"input/state/added": b"0"})
    assert store.run_job(2, *options, *make_command("cat state/*")).stdout == "012"


@pytest.mark.parametrize("option_index", [3, 6], ids=["stage_in", "checkpoint"])
def test_excluded_input_does_not_restore_a_deleted_checkpoint_file(store, tmp_path, option_index):
    write_contents(tmp_path, {"input/state/pending.task": b"1"})
    options = ["--stage-in", tmp_path / "input", "/", "--checkpoint", "/state", tmp_path / "saved"]
    options[option_index:option_index] = ["--exclude", "logs/"]
    store.run_job(2, *options, *make_command("mv state/pending.task state/done.task"))
    write_contents(tmp_path, {"input/state/logs/1": b"1"})
    assert store.run_job(2, *options, *make_command("ls */*.task")).stdout == "state/done.task\n"


def test_stage_in_has_the_files_that_a_commit_omits_for_their_dead_writer(store, tmp_path):
    write_contents(tmp_path / "input/state", {"table": b"1", "table[2]": b"2", "table2": b"3"})
    options = ["--stage-in", tmp_path / "input", "/",
               "--checkpoint", "/state", tmp_path / "saved", "--checkpoint-marker", "done"]
    (tmp_path / "writer.py").write_text("""import os
for path in "state/table", "state/table[2]":
    os.write(os.open(path, os.O_RDWR | os.O_TRUNC), b"row")
os.kill(os.getpid(), 9)""")
    job = store.spawn_cli("run", *store.get_options(2), *options, *make_command(
        f"""rm state/table2; {sys.executable} {tmp_path}/writer.py || echo 1 > state/done
            {WAIT_FOR_KILL}"""))
    wait_until((tmp_path / "saved/done").exists, 120)
    kill_job(store, job)
    job = store.spawn_cli("run", *store.get_options(2), *options,
                          *make_command(f"echo $(cat state/table*); {WAIT_FOR_KILL}"))
    assert job.stdout.readline() == "12\n"
    kill_job(store, job)
    assert store.run_job(2, *options, *make_command("cat state/table*")).stdout == "12"


def test_open_file_brings_back_only_input_that_no_commit_has_removed(store, tmp_path):
    write_contents(tmp_path / "input/state", {"queue": b"old", "table": b"input"})
    options = ["--stage-in", tmp_path / "input", "/",
               "--checkpoint", "/state", tmp_path / "saved", "--checkpoint-marker", "done"]
    store.run_job(2, *options, *make_command(f"""
        commit() {{
          sh -c 'exec > "$0"; echo new; kill -9 $$' state/$1 || echo $1 > state/done
          timeout 60 sh -c 'until cmp -s state/done {tmp_path}/saved/done; do sleep 0.05; done'
        }}
        rm state/queue; commit table; commit queue; exit 99"""), expected_code=123)
    assert store.run_job(2, *options, *make_command("cat state/*")).stdout == "queue\ninput"


def test_restart_has_a_renamed_input_whose_writer_has_died(store, tmp_path):
    write_contents(tmp_path / "input/state", {"table": b"1"})
    options = ["--stage-in", tmp_path / "input", "/",
               "--checkpoint", "/state", tmp_path / "saved", "--checkpoint-marker", "done"]
    (tmp_path / "writer.py").write_text("""import os
os.rename("state/table", "state/table2")
os.pwrite(os.open("state/table2", os.O_RDWR), b"row", 1)
os.kill(os.getpid(), 9)""")
    job = store.spawn_cli("run", *store.get_options(2), *options, *make_command(
        f"{sys.executable} {tmp_path}/writer.py || echo 1 > state/done; {WAIT_FOR_KILL}"))
    wait_until((tmp_path / "saved/done").exists, 120)
    kill_job(store, job)
    listing = store.run_job(2, *options, *make_command("ls state; cat state/table2")).stdout
    assert listing == "done\ntable2\n1row"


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
