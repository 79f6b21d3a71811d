"""Boundary cases of what a restart gets. The expected failures are open bugs."""

import os
import signal
import sys

import pytest

from support.precopies import kill_job, write_contents
from support.staging import read_report
from support.store import wait_for_exit
from support.system import wait_until

PRELUDE = """
import glob, os, subprocess, sys, time
from pathlib import Path
archive = Path(sys.argv[1])
os.chdir(os.environ["MAYFLY_ROOT"])
os.makedirs("state", exist_ok=True)
os.makedirs("results", exist_ok=True)
def wait_for_commit(name, text):
    path = archive / "state" / name
    while not path.exists() or path.read_text() != text:
        time.sleep(0.05)
"""


def expect_failure(reason, strict=True):
    return pytest.mark.xfail(strict=strict, raises=AssertionError, reason=reason)


def wait_for_marker(directory, text):
    """Its timeout is no AssertionError, so it does not count as an expected failure."""
    marker = directory / "state/DONE"
    try:
        wait_until(lambda: marker.exists() and marker.read_text() == text, 90)
    except AssertionError as error:
        raise TimeoutError(f"{marker} was not committed") from error


@pytest.fixture
def spawn_job(store, tmp_path):
    def spawn_program(program, *options):
        return store.spawn_cli("run", *store.get_options(2), "--stage-out", "/results",
                               tmp_path / "results", "--checkpoint", "/state", tmp_path / "state",
                               *options, "--", sys.executable, "-c", PRELUDE + program, tmp_path)
    return spawn_program


@pytest.fixture
def run_job(spawn_job):
    def run_program(*arguments):
        job = spawn_job(*arguments)
        _, errors = job.communicate(timeout=120)
        if job.returncode not in (0, 99, 123):
            raise RuntimeError(f"the job exited with {job.returncode}: {errors}")
    return run_program


@expect_failure("a closed result whose descriptor a child has inherited is not published")
def test_restart_publishes_a_result_that_an_idle_child_has_open(store, spawn_job, run_job,
                                                                tmp_path):
    job = spawn_job("""
with open("results/volume", "w") as file:
    child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[file.fileno()])
    file.write("whole")
Path("state/DONE").write_text("1")
time.sleep(300)""", "--checkpoint-marker", "DONE")
    wait_for_marker(tmp_path, "1")
    kill_job(store, job)
    run_job("")
    assert (tmp_path / "results/volume").exists()


@pytest.mark.parametrize("options", [[], ["--no-preload"]], ids=["preload", "mount"])
@pytest.mark.parametrize("program", [pytest.param("""
with open("results/volume", "w") as file:
    child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[file.fileno()])
    file.write("whole")""", id="inherited"), pytest.param("""
Path("results/volume").write_text("whole")
if os.fork() == 0:
    os.open("results/volume", os.O_RDWR)
    os.kill(os.getpid(), 9)
os.wait()""", id="reopened")])
def test_resumed_job_publishes_a_closed_result_or_fails(store, spawn_job, tmp_path, program,
                                                        options):
    job = spawn_job(program + """
Path("state/DONE").write_text("1")
time.sleep(300)""", "--checkpoint-marker", "DONE", *options)
    wait_for_marker(tmp_path, "1")
    kill_job(store, job)
    job = spawn_job("")
    _, errors = job.communicate(timeout=120)
    assert job.returncode == (0 if (tmp_path / "results/volume").exists() else 123), errors


INHERITING_CHILD = """
with open("results/volume", "w") as file:
    child = subprocess.Popen(["sleep", "300"], pass_fds=[file.fileno()])
    file.write("whole")
Path("state/DONE").write_text("1")
time.sleep(300)"""


def test_terminated_job_publishes_a_result_that_an_idle_child_has_open(spawn_job, tmp_path):
    job = spawn_job(INHERITING_CHILD, "--checkpoint-marker", "DONE")
    wait_for_marker(tmp_path, "1")
    job.terminate()
    job.communicate(timeout=120)
    assert (tmp_path / "results/volume").read_text() == "whole"


def test_unchanged_input_does_not_stand_for_a_withheld_result(store, spawn_job, tmp_path):
    write_contents(tmp_path / "results", {"volume": b"input"})
    os.utime(tmp_path / "results/volume", (1, 1))
    options = ["--checkpoint-marker", "DONE", "--stage-in", tmp_path / "results", "/results"]
    job = spawn_job(INHERITING_CHILD, *options)
    wait_for_marker(tmp_path, "1")
    kill_job(store, job)
    rewrite = 'Path("results/volume").write_text("again")'
    for program, expected_code in [("", 123), ("", 123), (rewrite, 0)]:
        wait_for_exit(spawn_job(program, *options), expected_code)


@pytest.mark.parametrize("is_killed", [False, True])
def test_resumed_job_may_rename_its_temporary_result(store, spawn_job, tmp_path, is_killed):
    job = spawn_job("""
file = open("results/out.tmp", "w")
subprocess.run(["echo", "half"], stdout=file)
Path("state/DONE").write_text("1")
time.sleep(300)""", "--checkpoint-marker", "DONE")
    wait_for_marker(tmp_path, "1")
    if is_killed:
        kill_job(store, job)
    else:
        job.terminate()
        job.communicate(timeout=120)
    wait_for_exit(spawn_job("""
Path("results/out.tmp").write_text("whole")
os.rename("results/out.tmp", "results/out")"""), 0)


def test_resumed_job_ignores_a_removed_file_of_a_killed_worker(store, spawn_job, tmp_path, request):
    job = spawn_job("""
if os.fork() == 0:
    descriptor = os.open("results/out.tmp", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"half")
    os.fsync(descriptor)
    os.kill(os.getpid(), 9)
os.wait()
Path("state/DONE").write_text("1")
wait_for_commit("DONE", "1")
os.unlink("results/out.tmp")
(archive / "removed").touch()
time.sleep(300)""", "--checkpoint-marker", "DONE")
    wait_until((tmp_path / "removed").exists, 90)
    kill_job(store, job)
    job = spawn_job('Path("results/out").write_text("whole")')
    _, errors = job.communicate(timeout=120)
    assert (tmp_path / "results/out").read_text() == "whole"
    request.applymarker(expect_failure("a kill can precede the removal's record", strict=False))
    assert job.returncode == 0, errors


@expect_failure("the close of a duplicate descriptor discards the size of the closed contents")
def test_restart_publishes_the_closed_version_of_an_appended_result(store, spawn_job, run_job,
                                                                    tmp_path):
    job = spawn_job("""
Path("table").write_text("closed")
descriptor = os.open("table", os.O_WRONLY | os.O_APPEND)
os.write(descriptor, b" appended")
os.close(os.dup(descriptor))
os.rename("table", "results/table")
Path("state/DONE").write_text("1")
time.sleep(300)""", "--checkpoint-marker", "DONE")
    wait_for_marker(tmp_path, "1")
    kill_job(store, job)
    run_job("")
    assert (tmp_path / "results/table").exists()


def test_resumed_job_fails_for_a_reopened_result_of_a_terminated_job(spawn_job, tmp_path):
    job = spawn_job("""
os.execlp("bash", "bash", "-ec", "echo closed > table; exec 3>> table; echo row >&3; "
          "mv table results; printf 1 > state/DONE; sleep 300; exit")""",
                    "--checkpoint-marker", "DONE")
    wait_for_marker(tmp_path, "1")
    job.terminate()
    job.communicate(timeout=120)
    job = spawn_job("")
    job.communicate(timeout=120)
    assert (tmp_path / "results/table").exists() or job.returncode == 123


def test_resumed_job_may_write_a_withheld_result_with_an_old_mtime(store, spawn_job, tmp_path):
    job = spawn_job(INHERITING_CHILD, "--checkpoint-marker", "DONE")
    wait_for_marker(tmp_path, "1")
    kill_job(store, job)
    wait_for_exit(spawn_job("""
Path("results/volume").write_text("again")
os.utime("results/volume", (1, 1))"""), 0)


def test_restart_does_not_publish_a_result_that_a_child_will_write(store, spawn_job, run_job,
                                                                   tmp_path):
    job = spawn_job("""
with open("results/table", "w") as file:
    child = subprocess.Popen(["bash", "-c", f"read && echo row >&{file.fileno()}"],
                             stdin=subprocess.PIPE, pass_fds=[file.fileno()])
    file.write("header")
Path("state/DONE").write_text("1")
time.sleep(300)""", "--checkpoint-marker", "DONE")
    wait_for_marker(tmp_path, "1")
    kill_job(store, job)
    run_job("")
    assert not (tmp_path / "results/table").exists()


def test_commit_has_a_result_that_is_deleted_after_the_marker(run_job, tmp_path):
    run_job("""
Path("results/slab").write_bytes(b"x" * (16 << 20))
Path("state/DONE").write_text("1")
os.unlink("results/slab")
sys.exit(99)""", "--checkpoint-marker", "DONE", "--archive-bandwidth", "8M")
    run_job("")
    assert (tmp_path / "results/slab").exists()


@expect_failure("a write does not wait until the commit has saved the result", strict=False)
def test_commit_has_a_result_that_is_overwritten_after_the_marker(spawn_job, run_job):
    run_job("""
Path("results/slab").write_bytes(b"x" * (8 << 20))
Path("state/DONE").write_text("1")
if os.fork() == 0:
    os.write(os.open("results/slab", os.O_WRONLY), b"torn")
    os.kill(os.getpid(), 9)
os.wait()
sys.exit(99)""", "--checkpoint-marker", "DONE", "--archive-bandwidth", "8M")
    wait_for_exit(spawn_job(""), 0)


def test_generation_in_place_is_committed_after_a_file_that_was_written_once(run_job, tmp_path):
    run_job("""
Path("state/model").write_text("1" * 1000)
Path("state/config").write_text("{}")
wait_for_commit("config", "{}")
Path("state/model").write_text("2" * 1000)
sys.exit(99)""")
    assert (tmp_path / "state/model").read_text()[0] == "2"


def test_undeclared_commit_has_the_synced_records_of_a_log(store, spawn_job, tmp_path):
    job = spawn_job("""
Path("state/journal").write_text("header" * 100)
Path("state/DONE").write_text("1")
wait_for_commit("DONE", "1")
journal = open("state/journal", "ab", buffering=0)
journal.write(b"synced")
os.fsync(journal.fileno())
journal.write(b"more")
time.sleep(2)
Path("state/DONE").write_text("2")
time.sleep(300)""", "--allow-unclosed", "journal")
    wait_for_marker(tmp_path, "2")
    kill_job(store, job)
    assert "synced" in (tmp_path / "state/journal").read_text()


def test_report_has_an_attempt_without_a_report(run_job, tmp_path):
    run_job('Path("results/first").touch(); Path("state/DONE").touch(); sys.exit(99)')
    run_job('Path("results/second").touch()', "--report", tmp_path / "report")
    assert "first" in read_report(tmp_path / "report")


def test_part_that_follows_a_visible_marker_is_not_committed_with_it(run_job, tmp_path):
    run_job("""
Path("state/part").write_text("1")
with open("state/DONE", "wb", buffering=0) as marker:
    marker.write(b"1")
    Path("state/part").write_text(str(int(Path("state/DONE").read_text()) + 1))
sys.exit(99)""", "--checkpoint-marker", "DONE")
    assert [path.read_text() for path in tmp_path.glob("state/part")] in ([], ["1"])


def test_restart_does_not_publish_a_success_file_before_its_part(store, spawn_job, run_job,
                                                                 tmp_path):
    job = spawn_job("""
os.makedirs("results/scan/meta")
Path("state/DONE").write_text("1")
wait_for_commit("DONE", "1")
Path("part").write_bytes(b"x" * (16 << 20))
os.rename("part", "results/scan/part")
Path("results/scan/meta/_SUCCESS").touch()
while not any("_SUCCESS" in path.read_text() for path in archive.glob(".mayfly-*/files-*")):
    time.sleep(0.05)
print("saved", flush=True)
time.sleep(300)""", "--checkpoint-marker", "DONE", "--archive-bandwidth", "8M")
    job.stdout.readline()
    kill_job(store, job)
    run_job("")
    scan = tmp_path / "results/scan"
    assert (scan / "part").exists() or not (scan / "meta/_SUCCESS").exists()


def test_unwritten_new_marker_ends_no_generation(run_job, tmp_path):
    run_job("""
with open("state/DONE", "w"):
    Path("state/part0").write_text("1")
    sys.exit(99)""", "--checkpoint-marker", "DONE")
    assert not (tmp_path / "state/DONE").exists()


def test_cut_without_a_clone_does_not_cancel_the_running_commit(run_job, tmp_path):
    run_job("""
usage = os.statvfs(".")
size = int(usage.f_bavail * usage.f_frsize * 0.29)
for generation, mode in [(b"1", "wb"), (b"2", "r+b")]:
    with open("state/part", mode) as part:
        part.write(generation * size)
    Path("state/DONE").write_bytes(generation)
with open("state/part", "r+b") as part:
    part.write(b"3")
sys.exit(99)""", "--checkpoint-marker", "DONE", "--archive-bandwidth", "16M", "--memory", "128M",
            "--disk", "0")
    assert (tmp_path / "state/part").read_text()[0] == (tmp_path / "state/DONE").read_text()


@pytest.mark.parametrize("change", [
    pytest.param('os.rename("results/slices/first", "scratch")', id="moved"),
    pytest.param('os.system("rm -r results/slices; mkdir results/slices; echo > results/slices/2")'
                 '; time.sleep(2)', id="recreated")])
def test_restart_publishes_a_committed_result_that_has_left_its_path(run_job, tmp_path, change):
    run_job(f"""
os.mkdir("results/slices")
Path("results/slices/first").write_text("1")
Path("state/DONE").write_text("1")
wait_for_commit("DONE", "1")
{change}
sys.exit(99)""", "--checkpoint-marker", "DONE")
    run_job("")
    assert (tmp_path / "results/slices/first").exists()


def test_marker_is_not_committed_without_the_part_of_a_paused_node(store, spawn_job, tmp_path):
    job = spawn_job('print("started", flush=True); time.sleep(300)',
                    "--checkpoint-marker", "DONE", "--nodes", 3)
    job.stdout.readline()
    mounts = store.get_mounts()
    with open(mounts[2] / "state/part", "wb", buffering=0) as part:
        part.write(b"1")
        pid = store.get_node(2)["pid"]
        store.pause_node(2)
        try:
            (mounts[0] / "state/DONE").write_text("1")
        finally:
            os.kill(pid, signal.SIGCONT)
    wait_for_marker(tmp_path, "1")
    kill_job(store, job)
    assert (tmp_path / "state/part").exists()


def test_closed_files_are_committed_after_the_death_of_an_appender(run_job, tmp_path):
    run_job("""
for name in ["buffered", "flushed"]:
    Path("state", name).write_text("closed")
if os.fork() == 0:
    files = [open("state/" + name, "a") for name in ["buffered", "flushed", "new"]]
    for file in 2 * files:
        print(end="+", file=file, flush=file is not files[0])
    os.kill(os.getpid(), 9)
os.wait()
Path("state/DONE").write_text("1")
sys.exit(99)""", "--checkpoint-marker", "DONE")
    assert {path.name: path.read_text() for path in tmp_path.glob("state/[!.]*")} == {
        "DONE": "1", "buffered": "closed", "flushed": "closed++", "new": "++"}


@pytest.mark.parametrize("path, expected_code", [("saved", 2), ("saved/logs", 2), ("saved2", 0)])
def test_log_directory_within_the_checkpoint_is_refused(store, tmp_path, path, expected_code):
    store.run_job(2, "--checkpoint", "/state", tmp_path / "saved", "--log-dir", tmp_path / path,
                  "--", "true", expected_code=expected_code)
    assert (tmp_path / path).exists() == (expected_code == 0)


@pytest.mark.parametrize("case", ["state", "parent", "symlink", "mount"])
def test_store_directory_within_the_checkpoint_is_refused(store, tmp_path, case):
    (tmp_path / "link").symlink_to(store.state_directory.parent)
    archive_directory = {"state": store.state_directory, "parent": store.state_directory.parent,
                         "symlink": tmp_path / "link", "mount": tmp_path / "saved"}[case]
    options = ["--mount", tmp_path / "saved/mount"] if case == "mount" else []
    result = store.run_job(2, "--checkpoint", "/state", archive_directory, *options, "--", "true",
                           expected_code=2)
    option = "--mount" if case == "mount" else "--state-dir"
    assert option in result.stderr and "within the --checkpoint directory" in result.stderr
    assert not (store.state_directory / "mnt").exists()


@pytest.mark.parametrize("options", [[], ["--no-preload"]], ids=["preload", "mount"])
def test_marker_has_all_that_a_dead_writer_has_added_before_it(run_job, tmp_path, options):
    run_job("""
def open_at_end(name):
    Path("state", name).write_text("closed")
    descriptor = os.open("state/" + name, os.O_WRONLY)
    os.lseek(descriptor, 0, os.SEEK_END)
    return descriptor
shared = open_at_end("shared")
os.write(shared, b" parent")
for signal in 9, 15:
    if os.fork() == 0:
        for descriptor in shared, open_at_end(f"own{signal}"):
            os.write(descriptor, b" child")
        os.kill(os.getpid(), signal)
    os.wait()
os.fsync(shared)
os.close(shared)
Path("state/DONE").write_text("1")
sys.exit(99)""", "--checkpoint-marker", "DONE", *options)
    assert {path.name: path.read_text() for path in tmp_path.glob("state/[!.]*")} == {
        "DONE": "1", "own9": "closed child", "own15": "closed child",
        "shared": "closed parent child child"}


def test_commit_under_a_new_name_does_not_fail_the_restore_of_an_open_file(spawn_job, run_job):
    run_job("""
Path("state/volume").write_bytes(b"v" * (48 << 20))
for generation in "12":
    for name in ["model", "DONE"]:
        Path("state", name).write_text(generation)
    wait_for_commit("DONE", generation)""")
    job = spawn_job("""
os.rename("state/volume", "state/work")
descriptor = os.open("state/work", os.O_RDWR)
os.pwrite(descriptor, b"x", 0)
time.sleep(0.5)
for generation in "345":
    for name in ["volume", "model", "DONE"]:
        Path("state", name).write_text(generation)
    time.sleep(0.5)
print(os.pread(descriptor, 1, (48 << 20) - 1).decode())
os.unlink("state/work")""", "--archive-bandwidth", "12M")
    output, errors = job.communicate(timeout=120)
    assert (output, job.returncode) == ("v\n", 0), errors
