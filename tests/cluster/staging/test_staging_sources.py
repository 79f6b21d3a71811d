"""What the source of a transfer may be, and when it is looked up."""

import subprocess

import pytest

from support.precopies import kill_job, read_contents, wait_until_saved, write_contents

# Appends the path of each `statx` that asks the server to $LOG_FILE.
LOGGING_LIBRARY_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int statx(int directory, const char *path, int flags, unsigned mask, void *status) {
  FILE *log = flags & 0x2000 ? fopen(getenv("LOG_FILE"), "a") : NULL;
  if (log && fprintf(log, "%s\n", path) >= 0) fclose(log);
  return syscall(SYS_statx, directory, path, flags, mask, status);
}
"""


def test_each_stage_in_revalidates_the_path_of_its_source(start_store, tmp_path):
    subprocess.run(["clang-19", "-w", "-shared", "-fPIC", "-x", "c", "-o", tmp_path / "a.so", "-"],
                   input=LOGGING_LIBRARY_SOURCE.encode(), check=True)
    log = tmp_path / "log"
    store = start_store(2, environment={"LD_PRELOAD": str(tmp_path / "a.so"), "LOG_FILE": str(log)})
    (tmp_path / "archive/scan").mkdir(parents=True)
    for _ in range(4):
        log.write_text("")
        store.run_cli("stage-in", tmp_path / "archive/scan", "/raw")
        assert str(tmp_path / "archive") in log.read_text().splitlines()


@pytest.mark.parametrize("mode", ["blocking", "overlapped"])
def test_job_stages_out_a_regular_file(store, tmp_path, mode):
    script = 'cd "$MAYFLY_ROOT"; mkdir out; printf 1 > out/volume; printf 2 > out/other; sleep 2'
    result = store.run_job(2, "--staging", mode, "--stage-out", "/out/volume", tmp_path / "archive",
                           "--report", tmp_path / "report", "--", "sh", "-c", script)
    assert read_contents(tmp_path / "archive") == {"volume": b"1"}
    assert 'discarded: "/out/other"\n' in result.stderr
    store.run_cli("verify", tmp_path / "report")


def test_recovery_publishes_a_regular_file(store, tmp_path):
    archive = tmp_path / "archive"
    archive.mkdir()
    job = store.spawn_cli("run", *store.get_options(2), "--stage-out", "/volume", archive / "out",
                          "--", "sh", "-c", "echo; while kill -0 $PPID; do sleep 0.2; done")
    job.stdout.readline()
    write_contents(store.get_mounts()[0], {"volume": b"result", "other": b"scratch"})
    wait_until_saved(archive, {"volume": b"result"})
    kill_job(store, job)
    store.run_cli("recover", archive / "out", "--report", tmp_path / "report")
    assert read_contents(archive / "out") == {"volume": b"result"}
