"""A repeated `--disk-dir` stripes the SSD tier over all directories."""

import errno
import hashlib
import os
import random
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from tools.fault_cluster.disk import Disk

MIB = 1 << 20


def measure_disk_files(store, directory):
    """Returns the sizes of the files that the daemons have open below `directory`."""
    links = [link for node in store.get_status()["nodes"]
             for link in Path(f"/proc/{node['pid']}/fd").iterdir()]
    return [link.stat().st_size for link in links
            if link.is_file() and os.path.realpath(link).startswith(f"{directory}/")]


def test_data_beyond_memory_is_striped_and_read_back(store):
    second_directory = store.directory / "second"
    store.start(2, "--memory=64M", "--disk=256M", "--disk-dir", second_directory)
    contents = os.urandom(128 << 20)
    (store.mounts[0] / "file").write_bytes(contents)
    assert hashlib.sha256((store.mounts[1] / "file").read_bytes()).digest() == (
        hashlib.sha256(contents).digest())
    for directory in store.directory / "disk", second_directory:
        sizes = measure_disk_files(store, directory)
        assert len(sizes) == 2 and all(32 << 20 < size < 132 << 20 for size in sizes)


@pytest.mark.skipif(os.geteuid() != 0, reason="loop devices need root")
def test_unequal_file_systems_are_filled_to_the_sum_of_their_sizes(store, tmp_path):
    with ExitStack() as cleanup:
        disks = [cleanup.enter_context(closing(Disk(tmp_path / f"ssd{size}", size * MIB)))
                 for size in (48, 160)]
        free_bytes = sum(os.statvfs(disk.directory).f_bavail * os.statvfs(disk.directory).f_frsize
                         for disk in disks)
        (store.directory / "disk").symlink_to(disks[0].directory)
        cleanup.callback((store.directory / "disk").unlink)
        cleanup.callback(store.run_cli, "down")
        store.start(2, "--memory=64M", "--disk=95%", "--disk-dir", disks[1].directory)
        file_count = 0
        with pytest.raises(OSError) as error:
            while True:
                (store.mounts[0] / str(file_count)).write_bytes(
                    random.Random(file_count).randbytes(MIB))
                file_count += 1
        assert error.value.errno == errno.ENOSPC
        disk_bytes = sum(node["disk_used_bytes"] for node in store.get_status()["nodes"])
        assert disk_bytes > 0.9 * free_bytes
        for index in range(file_count):
            assert (store.mounts[1] / str(index)).read_bytes() == (
                random.Random(index).randbytes(MIB))
