"""The cost of staging a sparse file follows its data and not its size."""

import os
import subprocess

import pytest

from support.posix import MIB
from support.staging import read_report

FILE_SIZE = 1 << 40
# Data at the start, across two chunks, and after holes of many sizes. The file ends with a hole.
PIECES = {0: b"first", 400 * MIB - 3: b"across"} | {7 << shift: b"late" for shift in range(30, 38)}
# The file has 262,144 chunks and 16,384 segments of `verify`.
MAX_CALL_COUNT = 4000

COUNTING_LIBRARY_SOURCE = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
off_t lseek(int descriptor, off_t offset, int whence) {
  int log = open(getenv("CALL_LOG"), O_WRONLY | O_APPEND);
  write(log, "x", 1);
  close(log);
  return syscall(SYS_lseek, descriptor, offset, whence);
}
"""


def write_sparse_file(directory):
    directory.mkdir()
    with open(directory / "sparse", "wb") as file:
        for offset, data in PIECES.items():
            os.pwrite(file.fileno(), data, offset)
        file.truncate(FILE_SIZE)


def assert_has_pieces(path):
    assert path.stat().st_size == FILE_SIZE
    with open(path, "rb") as file:
        for offset, data in PIECES.items():
            assert os.pread(file.fileno(), len(data) + 1, offset) == data + b"\0"


@pytest.fixture
def call_log(store, tmp_path):
    """A file that grows by one byte for each search of a hole by `store` or its commands."""
    library, log = tmp_path / "counting.so", tmp_path / "calls"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-xc", "-o", library, "-"], check=True,
                   input=COUNTING_LIBRARY_SOURCE, text=True)
    log.touch()
    store.environment.update(LD_PRELOAD=str(library), CALL_LOG=str(log))
    return log


def test_commands_skip_holes(store, call_log, tmp_path):
    store.start(3)

    def run_with_few_calls(*arguments):
        def count_calls():
            nodes = store.get_status()["nodes"]
            return call_log.stat().st_size + sum(node["requests_served"] for node in nodes)

        previous_count = count_calls()
        store.run_cli(*arguments)
        call_count = count_calls() - previous_count
        assert len(PIECES) <= call_count <= MAX_CALL_COUNT

    write_sparse_file(tmp_path / "input")
    reports = [tmp_path / "in.jsonl", tmp_path / "out.jsonl"]
    run_with_few_calls("stage-in", tmp_path / "input", "/data", "--report", reports[0])
    assert_has_pieces(store.mounts[1] / "data/sparse")
    run_with_few_calls("stage-out", "/data", tmp_path / "output", "--report", reports[1])
    assert_has_pieces(tmp_path / "output/sparse")
    assert (tmp_path / "output/sparse").stat().st_blocks * 512 < 4 * MIB
    assert len({read_report(report)["sparse"]["checksum"] for report in reports}) == 1
    run_with_few_calls("verify", reports[1])

    for offset in [FILE_SIZE // 2, FILE_SIZE - 1]:
        with open(tmp_path / "output/sparse", "r+b") as file:
            os.pwrite(file.fileno(), b"x", offset)
            assert "checksum" in store.run_cli("verify", reports[1], expected_code=1).stderr
            os.pwrite(file.fileno(), b"\0", offset)


def test_overlapped_staging_skips_holes(store, call_log, tmp_path):
    write_sparse_file(tmp_path / "input")
    # The job ends once the file has been precopied.
    search = f"find {tmp_path}/output -size {FILE_SIZE}c ! -newermt @1000"
    script = f'until [ "$({search})" ]; do sleep 0.05; done'
    os.utime(tmp_path / "input/sparse", (1000, 1000))
    (tmp_path / "output").mkdir()
    store.run_job(3, "--stage-in", tmp_path / "input", "/data", "--stage-out", "/data",
                  tmp_path / "output", "--", "sh", "-c", script)
    assert_has_pieces(tmp_path / "output/sparse")
    assert len(PIECES) <= call_log.stat().st_size <= MAX_CALL_COUNT


def test_checkpoint_skips_holes(store, call_log, tmp_path):
    options = ["--checkpoint", "/data", tmp_path / "saved", "--", "sh", "-ec"]
    script = "".join(
        f'printf {data.decode()} | dd of="$MAYFLY_ROOT/data/sparse" bs=1 seek={offset};'
        for offset, data in PIECES.items()
    )
    store.run_job(3, *options, f'mkdir -p "$MAYFLY_ROOT/data"; {script}'
                  f'truncate --size {FILE_SIZE} "$MAYFLY_ROOT/data/sparse"')
    assert_has_pieces(tmp_path / "saved/sparse")

    script = f'dd if="$MAYFLY_ROOT/data/sparse" bs=1 skip={max(PIECES)} count=4'
    assert store.run_job(3, *options, script).stdout == "late"
    assert len(PIECES) <= call_log.stat().st_size <= MAX_CALL_COUNT
