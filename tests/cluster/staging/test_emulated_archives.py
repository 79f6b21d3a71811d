"""Staging on archives with whole seconds, with false holes, or without the setuid bit."""

import os
import stat
import subprocess
import time
from pathlib import Path

import pytest

from support.posix import MIB
from support.precopies import kill_job, read_contents, wait_until_saved, write_contents

both_staging_modes = pytest.mark.parametrize("staging_mode", ["blocking", "overlapped"])


@pytest.fixture
def archive(store, tmp_path):
    """A directory whose behavior the variables of emulated_archive.c in `store` select."""
    library, path = tmp_path / "emulated_archive.so", tmp_path / "archive"
    source = Path(__file__).with_name("emulated_archive.c")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", library, source], check=True)
    path.mkdir()
    store.environment.update(LD_PRELOAD=str(library), EMULATED_ARCHIVE=str(path))
    return path


def wait_for_next_second():
    time.sleep(1.02 - time.time() % 1)


def overwrite_with_same_mtime(path, contents):
    mtime_ns = path.stat().st_mtime_ns
    with open(path, "r+b") as file:
        file.write(contents)
    os.utime(path, ns=(mtime_ns, mtime_ns))


@both_staging_modes
def test_false_holes_are_read(store, archive, tmp_path, staging_mode):
    store.environment.update(FALSE_HOLES="1")
    pieces = {0: b"first", 300_000: b"second", MIB - 2: b"across", 8 * MIB - 3: b"next chunk",
              21 * MIB: os.urandom(200_000)}
    for name, size in {"large": 40 * MIB, "small": 200_000}.items():
        with open(archive / name, "wb") as file:
            for offset, data in pieces.items():
                os.pwrite(file.fileno(), data, offset)
            file.truncate(size)
    output = tmp_path / "output"
    store.run_job(3, "--staging", staging_mode, "--stage-in", archive, "/data",
                  "--stage-out", "/data", output, "--", "true")
    assert read_contents(output) == read_contents(archive)
    assert (output / "large").stat().st_blocks * 512 < MIB


@pytest.mark.parametrize("clock_lag_seconds", [0, 86400, -86400])
def test_rewrite_within_the_second_does_not_tear_the_input(store, archive, clock_lag_seconds):
    store.environment.update(WHOLE_SECONDS="1", CLOCK_LAG_SECONDS=str(clock_lag_seconds),
                             REWRITTEN_PATH=str(archive / "frame"))
    store.start(2)
    wait_for_next_second()
    (archive / "frame").write_bytes(b"a" * 2 * MIB)
    store.run_cli("stage-in", archive, "/raw")
    assert set((store.mounts[1] / "raw/frame").read_bytes()) == set(b"b")


def test_rewrite_within_the_second_fails_the_import(store, archive):
    store.environment.update(WHOLE_SECONDS="1", REWRITTEN_PATH=str(archive / "frame"))
    wait_for_next_second()
    (archive / "frame").write_bytes(b"a" * 2 * MIB)
    job = store.run_job(2, "--stage-in", archive, "/raw", "--", "sh", "-c",
                        'cksum "$MAYFLY_ROOT/raw/frame"', expected_code=122)
    assert "the file changed in the archive" in job.stderr


def test_repeated_stage_out_notices_a_rewrite_within_the_second(store, archive):
    store.environment.update(WHOLE_SECONDS="1")
    store.start(2)
    results = {"kept": b"result", "rewritten": b"result"}
    write_contents(store.mounts[0], results)
    wait_for_next_second()
    store.run_cli("stage-out", "/", archive)
    overwrite_with_same_mtime(archive / "rewritten", b"damage")
    assert "2 files (1 already verified)" in store.run_cli("stage-out", "/", archive).stderr
    assert read_contents(archive) == results


def test_recovery_notices_a_rewrite_within_the_second(store, archive):
    store.environment.update(WHOLE_SECONDS="1")
    job = store.spawn_cli("run", *store.get_options(2), "--stage-out", "/", archive,
                          "--", "sh", "-c", "echo; while kill -0 $PPID; do sleep 0.2; done")
    job.stdout.readline()
    wait_for_next_second()
    write_contents(store.get_mounts()[0], {"volume": b"result"})
    wait_until_saved(archive, {"volume": b"result"})
    (precopy,) = (path for path in archive.iterdir() if path.is_file())
    overwrite_with_same_mtime(precopy, b"damage")
    kill_job(store, job)
    assert "has been modified" in store.run_cli("recover", archive, expected_code=1).stderr
    assert not (archive / "volume").exists()


def test_restart_notices_a_rewrite_within_the_second_of_the_commit(store, archive):
    store.environment.update(WHOLE_SECONDS="1")
    options = ["--checkpoint", "/state", archive / "state", "--", "sh", "-ec"]
    # A restart reads smaller files in any case.
    store.run_job(2, *options, 'cd "$MAYFLY_ROOT"; mkdir state; truncate -s 300M state/weights')
    wait_for_next_second()
    (archive / "state/.mayfly-checkpoint/manifest.jsonl").chmod(0o600)  # It sets the ctime.
    overwrite_with_same_mtime(archive / "state/weights", b"damage")
    assert '"weights" has changed' in store.run_job(2, *options, "true", expected_code=122).stderr


@both_staging_modes
def test_job_resumes_on_whole_seconds(store, archive, staging_mode):
    store.environment.update(WHOLE_SECONDS="1")
    write_contents(archive, {"raw/frame": b"frame\n"})
    script = """cd "$MAYFLY_ROOT"; mkdir -p state out; echo $0 >> state/steps
                cat raw/frame state/steps > out/$0"""
    for step in "12":
        store.run_job(2, "--staging", staging_mode, "--stage-in", archive / "raw", "/raw",
                      "--checkpoint", "/state", archive / "state", "--stage-out", "/out",
                      archive / "out", "--report", archive / "report", "--", "sh", "-ec", script,
                      step)
    assert read_contents(archive / "out") == {"1": b"frame\n1\n", "2": b"frame\n1\n2\n"}
    store.run_cli("verify", archive / "report")


@both_staging_modes
def test_read_only_directory_gets_its_mode_without_the_setuid_bit(store, archive, staging_mode):
    store.environment.update(REFUSES_SETUID="1")
    store.run_job(2, "--staging", staging_mode, "--stage-out", "/", archive, "--", "sh", "-ec",
                  'cd "$MAYFLY_ROOT"; mkdir scan; echo 1 > scan/volume; chmod 555 scan')
    assert stat.S_IMODE((archive / "scan").stat().st_mode) == 0o555
