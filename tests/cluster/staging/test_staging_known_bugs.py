"""Known bugs of stage-out and recovery."""

import os
import signal
import subprocess

import pytest

from support.precopies import kill_job, read_contents, wait_until_saved, write_contents
from support.system import wait_until

# The first process that is about to create a checkpoint's fence directory writes its pid to
# $PID_FILE, and stops.
FENCE_PAUSING_LIBRARY_SOURCE = r"""
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int mkdir(const char *path, int mode) {
  FILE *file = strstr(path, "/fence-") ? fopen(getenv("PID_FILE"), "wx") : NULL;
  if (file && fprintf(file, "%d", getpid()) > 0 && fclose(file) == 0) raise(SIGSTOP);
  int result = syscall(SYS_mkdirat, -100, path, mode);
  if (file) truncate(getenv("PID_FILE"), 0);
  return result;
}
"""
# Every mkdir below a directory "hung" blocks in the first process that tries one. With
# $HANGS_STAT, so does each later `statx` of that process.
HANGING_LIBRARY_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static _Atomic int is_hung;
int statx(int directory, const char *path, int flags, unsigned mask, void *status) {
  while (is_hung && getenv("HANGS_STAT") && strstr(path, "/hung/")) pause();
  return syscall(SYS_statx, directory, path, flags, mask, status);
}
int mkdir(const char *path, int mode) {
  if (strstr(path, "/hung/") && (is_hung |= fopen(getenv("PID_FILE"), "wx") != NULL))
    for (;;) pause();
  return syscall(SYS_mkdirat, -100, path, mode);
}
"""
# While $PID_FILE exists, the calls that an NFS server answers fail below a directory "export".
REFUSING_LIBRARY_SOURCE = r"""
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_refused(const char *path) {
  return strstr(path, "/export") && access(getenv("PID_FILE"), F_OK) == 0 && (errno = EACCES);
}
int open(const char *path, int flags, int mode) {
  return is_refused(path) ? -1 : syscall(SYS_openat, -100, path, flags, mode);
}
int mkdir(const char *path, int mode) {
  return is_refused(path) ? -1 : syscall(SYS_mkdirat, -100, path, mode);
}
"""


def build_environment(tmp_path, source):
    subprocess.run(["clang-19", "-w", "-shared", "-fPIC", "-x", "c", "-o", tmp_path / "a.so", "-"],
                   input=source.encode(), check=True)
    return {"LD_PRELOAD": str(tmp_path / "a.so"), "PID_FILE": str(tmp_path / "pid")}


@pytest.mark.parametrize("mode", ["blocking", "overlapped"])
def test_other_nodes_stage_out_if_the_archive_hangs_on_the_coordinator(store, tmp_path, mode):
    store.environment = build_environment(tmp_path, HANGING_LIBRARY_SOURCE) | {"HANGS_STAT": "1"}
    store.run_job(3, "--staging", mode, "--stage-out", "/", tmp_path / "hung/results",
                  "--", "sh", "-c", 'echo 1 > "$MAYFLY_ROOT/a"')
    assert (tmp_path / "hung/results/a").read_text() == "1\n"


def test_other_nodes_stage_out_if_only_writes_hang_on_one(store, tmp_path):
    store.environment = build_environment(tmp_path, HANGING_LIBRARY_SOURCE)
    result = store.run_job(3, "--staging", "blocking", "--archive-timeout", "20s",
                           "--stage-out", "/", tmp_path / "hung/results",
                           "--", "sh", "-c", 'echo 1 > "$MAYFLY_ROOT/a"', expected_code=None)
    assert result.returncode == 0
    assert os.listdir(tmp_path / "hung/results") == ["a"]


def test_stage_out_waits_for_a_withdrawn_export(store, tmp_path):
    archive = tmp_path / "export"
    archive.mkdir()
    store.environment = build_environment(tmp_path, REFUSING_LIBRARY_SOURCE)
    with open(tmp_path / "log", "w") as log:
        job = store.spawn_cli(
            "run", *store.get_options(2), "--stage-out", "/", archive, "--", "sh", "-c",
            'echo; until [ -e "$PID_FILE" ]; do sleep 0.05; done; echo 2 > "$MAYFLY_ROOT/late"',
            stderr=log)
    job.stdout.readline()
    early = {f"early{index}": b"%d" % index for index in range(20)}
    write_contents(store.get_mounts()[0], early)
    wait_until_saved(archive, early)
    (tmp_path / "pid").touch()
    wait_until(lambda: job.poll() is not None or "keeping the" in (tmp_path / "log").read_text(),
               60)
    (tmp_path / "pid").unlink()
    assert job.wait(60) == 0
    assert read_contents(archive) == early | {"late": b"2\n"}


def test_recovery_omits_files_deleted_after_the_death_of_their_node(store, tmp_path):
    archive = tmp_path / "archive"
    archive.mkdir()
    job = store.spawn_cli("run", *store.get_options(3), "--stage-out", "/out", archive,
                          "--", "sh", "-c", "echo; while kill -0 $PPID; do sleep 0.2; done")
    job.stdout.readline()
    directory = store.get_mounts()[0] / "out"
    deleted = {f"old{index}": b"old%d" % index for index in range(60)}
    write_contents(directory, deleted)
    wait_until_saved(archive, deleted)
    store.kill_node(2)
    for name in deleted:
        (directory / name).unlink()
    for index in range(6):  # Each takes another pass.
        write_contents(directory, {f"new{index}": b"new%d" % index})
        wait_until_saved(archive, {f"new{index}": b"new%d" % index})
    kill_job(store, job)
    store.run_cli("recover", archive)
    assert not deleted.keys() & read_contents(archive).keys()


def test_resumed_checkpoint_writer_leaves_no_fence(store, tmp_path):
    pid_file = tmp_path / "pid"
    store.environment = build_environment(tmp_path, FENCE_PAUSING_LIBRARY_SOURCE)
    job = store.spawn_cli("run", *store.get_options(3), "--checkpoint", "/state",
                          tmp_path / "saved", "--", "sh", "-c",
                          f"echo; until [ -e {tmp_path}/end ]; do sleep 0.05; done")
    job.stdout.readline()
    os.kill(int(pid_file.read_text()), signal.SIGCONT)
    wait_until(lambda: not pid_file.read_text())
    wait_until(lambda: len(list(tmp_path.glob("saved/*/fence-*"))) == 1, 10)
    (tmp_path / "end").touch()
    assert job.wait(60) == 0
    assert not list(tmp_path.glob("saved/*/fence-*"))


def test_restart_publishes_a_directory_that_a_symlink_has_replaced(store, tmp_path):
    archive = tmp_path / "archive"
    archive.mkdir()
    options = ["--checkpoint", "/state", tmp_path / "saved", "--checkpoint-marker", "done",
               "--stage-out", "/out", archive, "--", "sh", "-c"]
    job = store.spawn_cli("run", *store.get_options(2), *options,
                          "echo; while kill -0 $PPID; do sleep 0.2; done")
    job.stdout.readline()
    root = store.get_mounts()[0]
    write_contents(root, {"out/current/volume": b"volume", "state/done": b"1"})
    wait_until((tmp_path / "saved/done").exists, 120)
    (root / "out/current").rename(root / "out/first")
    (root / "out/current").symlink_to("second")
    for index in range(3):  # Each takes another pass.
        write_contents(root / "out", {f"new{index}": b"new%d" % index})
        wait_until_saved(archive, {f"new{index}": b"new%d" % index})
    kill_job(store, job)
    store.run_job(2, *options, 'mkdir "$MAYFLY_ROOT/out"')
    assert read_contents(archive).get("current/volume") == b"volume"


def test_stage_out_in_place_removes_or_names_a_deleted_file(store, tmp_path, request):
    (tmp_path / "array").mkdir()
    (tmp_path / "array/chunk").write_text("old")
    result = store.run_job(2, "--stage-in", tmp_path / "array", "/array", "--stage-out", "/array",
                           tmp_path / "array", "--", "sh", "-c", 'rm "$MAYFLY_ROOT"/array/ch*')
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError,
                                          reason="a stage-out only adds and replaces files"))
    assert not (tmp_path / "array/chunk").exists() or "array/chunk" in result.stderr
