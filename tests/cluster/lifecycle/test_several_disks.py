"""A repeated `--disk-dir` stripes the SSD tier over all directories."""

import hashlib
import os
from pathlib import Path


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
