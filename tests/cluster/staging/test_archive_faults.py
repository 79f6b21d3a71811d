"""The final stage-out of `mayfly run` on an archive that is full, unmounted or hung."""

import contextlib
import json
import os
import re
import signal
import stat
import struct
import subprocess
import threading
from pathlib import Path

import pytest

from support.posix import MIB
from support.precopies import wait_until_saved
from support.staging import (
    assert_report_matches,
    compute_checksum,
    read_failures,
    read_report,
    read_tree,
    write_files,
)
from support.store import wait_for_exit
from support.system import find_mounts, wait_until

RESULT_SIZES = {"volume": 5 * MIB, **{f"slices/{index}": 1000 + index for index in range(80)}}

both_staging_modes = pytest.mark.parametrize("staging_mode", ["blocking", "overlapped"])


def run_tool(*command):
    subprocess.run(command, check=True, timeout=60)


class Job:
    """A running job that stages /out to `archive`/results. Its COMMAND succeeds on request."""

    def __init__(self, store, tmp_path, archive, *options):
        self.store = store
        self.log = tmp_path / "log"
        self.summary = tmp_path / "summary.json"
        self.end_marker = tmp_path / "end"
        script = 'echo started; until [ -e "$0" ]; do sleep 0.05; done'
        with open(self.log, "w") as log:
            self.process = store.spawn_cli(
                *("run", *store.get_options(3), "--stage-out", "/out", archive / "results"),
                *("--summary", self.summary, *options, "--", "sh", "-c", script, self.end_marker),
                stderr=log,
            )
        assert self.process.stdout.readline() == "started\n", self.log.read_text()
        self.directory = store.get_mounts()[1] / "out"

    def write_results(self):
        return read_tree(write_files(self.directory, RESULT_SIZES))

    def end_command(self):
        self.end_marker.touch()

    def wait_for_message(self, text):
        wait_until(lambda: text in self.log.read_text(), 60)

    def wait_for_exit(self, expected_code):
        """Returns the summary."""
        try:
            wait_for_exit(self.process, expected_code)
        finally:
            print(self.log.read_text())
        return json.loads(self.summary.read_text())


@pytest.fixture
def archive(tmp_path):
    """A file system of 16 MiB."""
    path = tmp_path / "archive"
    path.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16M", "none", path]).returncode != 0:
        pytest.skip("mounting a tmpfs requires root")
    yield path
    run_tool("umount", "--lazy", path)


@contextlib.contextmanager
def unmount_temporarily(path, spare_directory):
    spare_directory.mkdir()
    run_tool("mount", "--bind", "--make-private", path, spare_directory)
    run_tool("umount", "--lazy", path)
    try:
        yield
    finally:
        run_tool("mount", "--bind", spare_directory, path)
        run_tool("umount", spare_directory)


def assert_fallback_has_results(fallback, expected):
    (job_directory,) = fallback.iterdir()
    assert stat.S_IMODE(job_directory.stat().st_mode) == 0o700
    assert read_tree(job_directory / "files/out") == expected
    lines = read_report(job_directory / "report.jsonl")
    for path, (_, _, _, checksum) in expected.items():
        if checksum:
            assert (lines[path]["status"], lines[path]["saved_checksum"]) == ("failed", checksum)
            assert lines[path]["saved_path"] == str(job_directory / "files/out" / path)


def write_generations(store, archive, *steps):
    """Runs a job that fails after `steps`, and returns the names of the committed weights."""
    script = """
        mkdir -p "$MAYFLY_ROOT/state"; cd "$MAYFLY_ROOT/state"
        for step in "$@"; do
          head -c 6M /dev/urandom > weights$step; rm -f weights$((step - 1)); echo $step > DONE
          timeout 60 sh -c 'until cmp -s DONE "$0/DONE"; do sleep 0.05; done' "$0"
        done
        exit 99"""
    store.run_cli("run", *store.get_options(2), "--checkpoint", "/state", archive / "state",
                  "--checkpoint-marker", "DONE", "--archive-timeout", "30s", "--", "sh", "-ec",
                  script, archive / "state", *steps, expected_code=99)
    return sorted(path.name for path in archive.glob("state/weights*"))


def test_program_that_prunes_before_its_marker_needs_space_for_two_generations(store, archive):
    assert write_generations(store, archive, "1", "2", "3") == ["weights3"]
    assert write_generations(store, archive) == ["weights3"]
    assert write_generations(store, archive, "4") == ["weights4"]


@both_staging_modes
def test_full_archive_costs_time(store, tmp_path, archive, staging_mode):
    report = archive / "report"
    job = Job(store, tmp_path, archive, "--staging", staging_mode, "--report", report,
              "--checksum", "sha256")
    (archive / "filler").write_bytes(bytes(12 * MIB))
    expected = job.write_results()
    job.end_command()
    job.wait_for_message("No space left on device); keeping the store")
    store.run_cli("verify", report, expected_code=1)
    (archive / "filler").unlink()
    summary = job.wait_for_exit(0)
    assert read_tree(archive / "results") == expected
    assert_report_matches(report, expected)
    assert sorted(os.listdir(archive)) == ["report", "report.sha256", "results"]
    assert summary["traffic"]["staged_out_bytes"] == sum(RESULT_SIZES.values())


@pytest.mark.parametrize("options, limit", [
    ([], "until SIGINT"),
    (["--time-left", "10h"], r"for up to 35\d{3} s"),
    (["--time-left", "10h", "--archive-timeout", "1h"], r"for up to 3[56]\d{2} s"),
])
def test_wait_lasts_until_the_job_ends(store, tmp_path, archive, options, limit):
    job = Job(store, tmp_path, archive, "--staging", "blocking", *options)
    write_files(job.directory, {"large": 20 * MIB})
    job.end_command()
    job.wait_for_message("keeping the store")
    assert re.search(f"retrying {limit}", job.log.read_text())
    if not options:
        job.process.send_signal(signal.SIGTERM)
        wait_until(lambda: re.search(r"retrying for up to [89]\d\d s", job.log.read_text()), 60)
    job.process.send_signal(signal.SIGINT)
    job.wait_for_exit(123)


def test_down_ends_the_wait(store, tmp_path, archive):
    job = Job(store, tmp_path, archive, "--staging", "blocking")
    write_files(job.directory, {"large": 20 * MIB})
    job.end_command()
    job.wait_for_message("retrying until SIGINT or `mayfly down`")
    store.run_cli("down")
    job.wait_for_exit(123)


def test_archive_that_stays_full_ends_with_the_lost_files_named(store, tmp_path, archive):
    job = Job(store, tmp_path, archive, "--report", tmp_path / "report", "--archive-timeout", "1s")
    write_files(job.directory, {"large": 20 * MIB, "small": 7})
    job.end_command()
    summary = job.wait_for_exit(123)
    assert set(read_failures(tmp_path / "report")) == {"large"}
    assert f'failed: "{archive}/results/large"' in job.log.read_text()
    assert "giving up 1 file" in job.log.read_text()
    assert summary["traffic"]["staged_out_bytes"] == 7


@pytest.mark.parametrize("old_name", ["volume", "intermediate"])
def test_outdated_precopy_makes_way_in_a_full_archive(store, tmp_path, archive, old_name):
    job = Job(store, tmp_path, archive, "--archive-timeout", "20s")
    write_files(job.directory, {old_name: 10 * MIB})
    wait_until_saved(archive, {old_name: (job.directory / old_name).read_bytes()})
    (job.directory / "volume").write_bytes(b"v" * (10 * MIB))
    (job.directory / "intermediate").unlink(missing_ok=True)
    job.end_command()
    job.wait_for_exit(0)
    assert (archive / "results/volume").read_bytes() == b"v" * (10 * MIB)
    assert not list(archive.rglob(".*"))


def test_full_temporary_directory_hides_no_failure(store, tmp_path, archive):
    (archive / "filler").write_bytes(bytes(16 * MIB))
    store.environment["TMPDIR"] = str(archive)
    (tmp_path / "results/blocked").mkdir(parents=True)
    job = Job(store, tmp_path, tmp_path, "--report", tmp_path / "report")
    names = {"blocked", *(f"{index:0250}" for index in range(600))}
    write_files(job.directory, dict.fromkeys(names, 0))
    job.end_command()
    job.wait_for_exit(123)
    assert re.findall(r'^failed: ".*/(\w+)"', job.log.read_text(), re.MULTILINE) == ["blocked"]
    assert read_report(tmp_path / "report").keys() == names


def test_failure_survives_a_retry_with_a_full_temporary_directory(store, tmp_path, archive):
    store.environment["TMPDIR"] = str(tmp_path / "tmp")
    (tmp_path / "tmp").mkdir()
    (archive / "results/blocked").mkdir(parents=True)
    (archive / "filler").write_bytes(bytes(15 * MIB))
    job = Job(store, tmp_path, archive, "--staging", "blocking")
    write_files(job.directory, {"blocked": 1, "volume": 3 * MIB})
    job.end_command()
    wait_until(lambda: job.log.read_text().count("keeping the store") >= 2, 60)
    (tmp_path / "tmp").rename(tmp_path / "old")
    (tmp_path / "tmp").symlink_to("/proc")
    (archive / "filler").unlink()
    job.wait_for_exit(123)
    assert f'failed: "{archive}/results/blocked"' in job.log.read_text()


def test_interrupted_stage_out_names_the_files_that_it_discards(store, tmp_path):
    job = Job(store, tmp_path, tmp_path, "--staging", "blocking", "--archive-bandwidth", "500K")
    names = {f"slice{index}" for index in range(100)}
    write_files(job.directory, dict.fromkeys(names, 100_000))
    job.end_command()
    wait_until((tmp_path / "results").exists)
    job.process.send_signal(signal.SIGINT)
    job.wait_for_exit(123)
    failed_names = re.findall(r'^failed: ".*/(slice\d+)"', job.log.read_text(), re.MULTILINE)
    assert {*failed_names, *os.listdir(tmp_path / "results")} >= names


@both_staging_modes
def test_nothing_is_written_below_a_missing_mount(store, tmp_path, archive, staging_mode):
    job = Job(store, tmp_path, archive, "--staging", staging_mode, "--report", archive / "report")
    with unmount_temporarily(archive, tmp_path / "spare"):
        expected = job.write_results()
        job.end_command()
        job.wait_for_message("the archive is not mounted")
        assert os.listdir(archive) == []
    job.wait_for_exit(0)
    assert read_tree(archive / "results") == expected
    assert_report_matches(archive / "report", expected)


def test_nothing_is_written_below_an_inner_mount_that_vanishes(store, tmp_path, archive):
    inner = archive / "results/slices"
    inner.mkdir(parents=True)
    run_tool("mount", "-t", "tmpfs", "-o", "mode=755", "none", inner)
    job = Job(store, tmp_path, archive)
    write_files(job.directory, {str(index): index + 1 for index in range(30)})
    wait_until_saved(archive, {path.name: path.read_bytes() for path in job.directory.iterdir()})
    with unmount_temporarily(inner, tmp_path / "spare"):
        expected = job.write_results()
        job.end_command()
        wait_until(lambda: "keeping the store" in job.log.read_text() or os.listdir(inner), 60)
        assert not os.listdir(inner)
    job.wait_for_exit(0)
    assert read_tree(archive / "results") == expected


def test_mount_that_stays_missing_leads_to_the_fallback(store, tmp_path, archive):
    job = Job(store, tmp_path, archive, "--report", archive / "report", "--archive-timeout", "1s",
              "--fallback-dir", tmp_path / "fallback")
    with unmount_temporarily(archive, tmp_path / "spare"):
        expected = job.write_results()
        job.end_command()
        assert job.wait_for_exit(123)["stage_out"]["fallback_files"] == len(RESULT_SIZES)
        assert os.listdir(archive) == []
    assert_fallback_has_results(tmp_path / "fallback", expected)
    store.run_cli("verify", archive / "report", expected_code=1)


@contextlib.contextmanager
def open_fuse_archive(start_store, tmp_path):
    """Yields the mount of another store, and a context manager that stops its FUSE server."""
    archive_store = start_store(2)
    server_pid = archive_store.get_node(0)["pid"]

    @contextlib.contextmanager
    def stop_server():
        archive_store.pause_node(0)
        try:
            yield
        finally:
            os.kill(server_pid, signal.SIGCONT)

    yield archive_store.mounts[0], stop_server


@contextlib.contextmanager
def open_loop_archive(start_store, tmp_path):
    """Yields an ext4 mount, and a context manager under which even SIGKILL ends no write to it."""
    image, path = tmp_path / "image", tmp_path / "loop"
    path.mkdir()
    run_tool("mkfs.ext4", "-q", image, "64M")
    if subprocess.run(["mount", "-o", "loop", image, path]).returncode != 0:
        pytest.skip("mounting an image requires root and a loop device")

    @contextlib.contextmanager
    def freeze():
        run_tool("fsfreeze", "--freeze", path)
        try:
            yield
        finally:
            run_tool("fsfreeze", "--unfreeze", path)

    try:
        yield path, freeze
    finally:
        run_tool("umount", "--lazy", path)


@both_staging_modes
@pytest.mark.parametrize("open_archive", [open_fuse_archive, open_loop_archive])
def test_hung_archive_blocks_neither_fallback_nor_exit(
    store, start_store, tmp_path, open_archive, staging_mode
):
    with open_archive(start_store, tmp_path) as (archive, hang_archive):
        job = Job(store, tmp_path, archive, "--staging", staging_mode,
                  "--report", archive / "report", "--summary", archive / "summary.json",
                  "--archive-timeout", "1s", "--fallback-dir", tmp_path / "fallback")
        with hang_archive():
            expected = job.write_results()
            job.end_command()
            job.wait_for_exit(123)
            assert not find_mounts(store.directory)
        assert "does not respond" in job.log.read_text()
        assert_fallback_has_results(tmp_path / "fallback", expected)
        store.assert_nothing_left()


@contextlib.contextmanager
def mount_unresponsive_server(path):
    """Mounts a FUSE server that reads requests without replying, so SIGKILL ends no lookup."""
    def read_requests():
        with contextlib.suppress(OSError):  # The unmount aborts the connection.
            while os.read(device, MIB):
                pass

    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
    subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "unresponsive", path],
                   pass_fds=[device], check=True, timeout=60)
    (request_id,) = struct.unpack_from("Q", os.read(device, MIB), 8)
    os.write(device, struct.pack("IiQII16x", 40, 0, request_id, 7, 22))  # FUSE_INIT, version 7.22.
    reader = threading.Thread(target=read_requests)
    reader.start()
    try:
        yield
    finally:
        run_tool("umount", "--force", "--lazy", "--no-canonicalize", path)
        reader.join()
        os.close(device)


def test_hung_lookups_block_neither_fallback_nor_exit_before_the_job_end(store, tmp_path, archive):
    (archive / "job").mkdir()
    job = Job(store, tmp_path, archive / "job", "--checkpoint", "/state", archive / "job/state",
              "--report", archive / "job/report", "--summary", archive / "job/summary.json",
              "--time-left", "20s", "--fallback-dir", tmp_path / "fallback")
    with mount_unresponsive_server(archive):
        expected = job.write_results()
        write_files(job.directory.parent / "state", {"weights": 7})
        job.end_command()
        job.wait_for_exit(123)
    (job_directory,) = (tmp_path / "fallback").iterdir()
    assert read_tree(job_directory / "files/out") == expected
    assert (job_directory / "partial/state/weights").stat().st_size == 7
    assert f'failed: "{archive}/job/results/volume"' in job.log.read_text()


@pytest.mark.parametrize("is_writer_node_killed", [False, True])
def test_unclosed_file_is_saved_as_partial(store, tmp_path, is_writer_node_killed):
    job = Job(store, tmp_path, tmp_path, "--report", tmp_path / "report")
    write_files(job.directory, {"scan/closed": 5})
    contents = os.urandom(9 * MIB)
    writer_node_pid = store.get_node(1)["pid"]  # A subprocess would flush the open file.
    descriptor = os.open(job.directory / "scan/open", os.O_WRONLY | os.O_CREAT)
    try:
        assert os.write(descriptor, contents) == len(contents)
        if is_writer_node_killed:
            os.kill(writer_node_pid, signal.SIGKILL)
        job.end_command()
        summary = job.wait_for_exit(123)
    finally:
        with contextlib.suppress(OSError):  # The mount is gone.
            os.close(descriptor)
    line = read_report(tmp_path / "report")["scan/open"]
    assert (line["status"], line["partial"]) == ("failed", True)
    assert line["saved_checksum"] == compute_checksum(contents)
    assert Path(line["saved_path"]).read_bytes() == contents
    # Precopies outlive a stage-out with failures, but none may be of the unclosed file.
    archived = {path.name: path.stat().st_size for path in (tmp_path / "results/scan").iterdir()}
    assert [name for name in archived if not name.endswith(".precopy")] == ["closed"]
    assert set(archived.values()) == {5}
    assert (summary["stage_out"]["verified_files"], summary["stage_out"]["partial_files"]) == (1, 1)
    store.run_job(2, "--stage-in", tmp_path / "results", "/in", "--",
                  "sh", "-c", 'test "$(ls -A "$MAYFLY_ROOT/in")" = scan')


def test_fallback_directory_inside_the_store_is_refused(store, tmp_path):
    result = store.run_job(2, "--stage-out", "/", tmp_path / "results", "--fallback-dir",
                           store.state_directory / "mnt/1/x", "--", "true", expected_code=2)
    assert "inside the store's mount" in result.stderr


@pytest.mark.parametrize("timeout, expected_code", [("10m", 0), ("2s", 122)])
def test_restore_waits_for_a_full_archive(store, tmp_path, archive, timeout, expected_code):
    options = ["--checkpoint", "/state", archive / "state", "--archive-timeout", timeout, "--"]
    store.run_job(2, *options, "sh", "-c", "cd $MAYFLY_ROOT; mkdir state; echo saved > state/file")
    usage = os.statvfs(archive)
    run_tool("mount", "-o", f"remount,nr_inodes={usage.f_files - usage.f_ffree}", archive)
    job = store.spawn_cli("run", *store.get_options(2), *options,
                          "sh", "-c", "cat $MAYFLY_ROOT/state/file")
    assert "No space left on device; retrying" in job.stderr.readline()
    if expected_code == 0:
        run_tool("mount", "-o", "remount,nr_inodes=1000", archive)
    assert wait_for_exit(job, expected_code).stdout == ("" if expected_code else "saved\n")
