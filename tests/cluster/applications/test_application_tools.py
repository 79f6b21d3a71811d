"""Command-line tools, writing through one client and reading through another."""

import json
import os
import random

import pytest

from support.client import call_concurrently, read_file
from support.posix import MIB

pytest_plugins = ["application_fixtures"]

LARGE_FILE_SIZE = 9_000_001

# Prints what an exact copy of the directory $1 must preserve.
DESCRIBE_TREE = r"""
cd "$1"
{
  find . -printf '%p %y %m %T@ %l\n'
  find . ! -type d -printf '%p has %n names\n'
  find . -type f -exec sha256sum {} +
} | sort | cat -v
"""


@pytest.fixture
def source_tree(tmp_path):
    """A local directory with each kind of entry that the store supports."""
    root = tmp_path / "source"
    (root / "scan/empty directory").mkdir(parents=True)
    generator = random.Random(3)
    for index in range(100):
        (root / f"scan/{index}.tiff").write_bytes(generator.randbytes(index * 531))
    (root / "large").write_bytes(generator.randbytes(LARGE_FILE_SIZE))
    (root / os.fsdecode(b"not UTF-8 \xff")).write_text("bytes")
    with open(root / "sparse", "wb") as file:
        file.seek(5 * MIB)
        file.write(b"end")
    (root / "read-only").write_text("contents")
    (root / "read-only").chmod(0o444)
    (root / "symlink").symlink_to("scan/1.tiff")
    (root / "dangling").symlink_to("missing")
    os.link(root / "large", root / "scan/link to large")
    os.link(root / "read-only", root / "link to read-only")
    os.mkfifo(root / "fifo")
    # rsync does not set the mtime of a new directory or symlink if it is right to the second.
    for path in [root, *root.rglob("*")]:
        os.utime(path, ns=(0, generator.randrange(10**18)), follow_symlinks=False)
    return root


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    "copy_script",
    [
        pytest.param('cp -a "$1" "$2"', id="cp"),
        pytest.param('mkdir "$2"; tar -c --format=posix -C "$1" . | tar -xp -C "$2"', id="tar"),
        pytest.param('rsync -aH "$1/" "$2"', id="rsync"),
        pytest.param('mv "$1" "$2"', id="mv"),
    ],
)
def test_tree_is_copied_into_within_and_out_of_the_store(clients, source_tree, copy_script):
    expected = clients[0].run_shell(DESCRIBE_TREE, source_tree)
    paths = [source_tree, "first", "second", source_tree.with_name("result")]
    for index, (source, destination) in enumerate(zip(paths, paths[1:])):
        assert clients[index].run_shell(f"exec 2>&1; {copy_script}", source, destination) == ""
        assert clients[index + 1].run_shell(DESCRIBE_TREE, destination) == expected


def test_rsync_transfers_only_changes(clients, source_tree):
    first, second = clients[:2]
    synchronize = 'rsync -aH --delete --out-format=%n "$1/" copy'
    first.run_shell(synchronize, source_tree)
    assert second.run_shell(synchronize, source_tree) == ""

    for name in ("large", "scan/9.tiff"):
        (source_tree / name).write_text("replaced")
    (source_tree / "scan/7.tiff").unlink()
    changes = set(second.run_shell(synchronize, source_tree).splitlines()) - {"scan/"}
    assert changes == {"large", "scan/link to large", "scan/9.tiff", "deleting scan/7.tiff"}
    first.run_shell('diff -r --no-dereference --exclude=fifo "$1" copy', source_tree)


def test_find_du_and_rm(clients, source_tree):
    writer, reader = clients[:2]
    writer.run_shell('cp -a "$1" tree', source_tree)
    assert reader.run_shell("find tree -size +8M | sort") == "tree/large\ntree/scan/link to large\n"
    assert reader.run_shell("find tree -type d -empty") == "tree/scan/empty directory\n"

    statuses = [path.lstat() for path in source_tree.rglob("*") if not path.is_dir()]
    file_sizes = {status.st_ino: status.st_size for status in statuses}.values()
    used_bytes = int(reader.run_shell("du --summarize --block-size=1 tree").split()[0])
    assert sum(file_sizes) <= used_bytes <= sum(file_sizes) + 4096 * len(file_sizes)

    reader.run_shell("rm -rf tree")
    assert writer.run_shell("ls -A") == ""


def test_df_counts_one_copy_of_the_data(clients):
    writer, reader = clients[:2]
    writer.run_shell("dd if=/dev/urandom of=data bs=1M count=256")
    size, used, available = map(int, reader.run_shell("df -B1 . | tail -1").split()[1:4])
    assert used + available == size
    assert used == pytest.approx(256 * MIB, rel=0.5)  # Extrapolated from one node's share.


def test_shell_redirection(clients):
    first, second = clients[:2]
    first.run_shell("echo a longer line > log")
    second.run_shell("echo one > log; { echo two; /bin/echo three >&2; } >> log 2>&1")
    first.run_shell("exec 3<> log; read -r line <&3; echo TWO >&3; sed -i s/three/3/ log")
    assert second.run_shell("cat < log") == "one\nTWO\n3\n"
    assert "cannot overwrite" in second.run_shell("set -o noclobber; ! { echo > log; } 2>&1")


def append_lines_in_shell(client_index):
    assert os.system(f"for index in $(seq 200); do echo {client_index} $index >> log; done") == 0


def test_concurrent_shell_appends_keep_every_line(clients):
    call_concurrently(clients, append_lines_in_shell)
    lines = clients[0].call(read_file, "log").decode().splitlines()
    expected = [f"{client} {index}" for client in range(len(clients)) for index in range(1, 201)]
    assert sorted(lines, key=lambda line: line.split()[0]) == expected


def test_executables_run_from_the_mount(clients):
    writer, runner = clients[:2]
    writer.run_shell("cp /bin/echo program")
    assert runner.run_shell("./program 3") == "3\n"
    writer.run_shell("cp /usr/bin/seq program")
    assert runner.run_shell("./program 3") == "1\n2\n3\n"
    writer.run_shell(r"printf '#!/bin/sh\necho script' > program")
    assert runner.run_shell("./program") == "script\n"
    writer.run_shell("chmod a-x program")
    assert "Permission denied" in runner.run_shell("! ./program 2>&1")


@pytest.mark.parametrize(
    "workload",
    [
        "--ioengine=psync --rw=write --bs=1M",
        # fio recreates a file that is shorter than --size, so that is a multiple of --bs.
        f"--ioengine=psync --rw=randwrite --bs=47001 --size={47001 * 535}",
        "--ioengine=libaio --rw=randwrite --bs=16k --direct=1 --iodepth=16",
        "--ioengine=mmap --rw=randwrite --bs=64k",
    ],
    ids=["sequential", "unaligned", "libaio", "mmap"],
)
def test_fio_verifies_what_another_client_wrote(clients, workload):
    writer, reader = clients[:2]
    fio = f"fio --name=data --size=24M --numjobs=2 --verify=crc32c --output-format=json {workload}"
    written = [job["write"]["io_bytes"] for job in json.loads(writer.run_shell(fio))["jobs"]]
    verification = json.loads(reader.run_shell(f"{fio} --verify_only"))
    assert [job["read"]["io_bytes"] for job in verification["jobs"]] == written
    assert min(written) > 23 * MIB
