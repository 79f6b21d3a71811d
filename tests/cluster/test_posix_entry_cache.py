"""Changes to directories whose entries the kernel of a node has cached."""

import errno
import os

import pytest

from support.posix import expect_errno

pytest_plugins = ["posix_fixtures"]

WALK_COUNT = 80  # More than EntryCache::kMinLookupCount.


def cache_ancestors(path):
    for _ in range(WALK_COUNT):
        os.stat(path)


def create_tree(directory, text):
    (directory / "outer/inner").mkdir(parents=True)
    (directory / "outer/inner/file").write_text(text)


@pytest.mark.sanitizer
@pytest.mark.parametrize("mutating_index", [0, 1], ids=["local", "remote"])
@pytest.mark.parametrize("name", ["outer", "outer/inner"])
def test_renamed_directory_is_gone_at_once(directories, mutating_index, name):
    root, path = directories[mutating_index], directories[0] / "outer/inner/file"
    for index in range(5):
        create_tree(root, str(index))
        assert path.read_text() == str(index)
        cache_ancestors(path)
        (root / name).rename(root / f"old{index}")
        with expect_errno(errno.ENOENT):
            os.stat(path)


def test_recreated_directory_is_visible_after_a_failed_local_rmdir(directories):
    local_path, remote_path = (directory / "outer/inner/file" for directory in directories[:2])
    for index in range(5):
        create_tree(directories[1], str(index))
        assert local_path.read_text() == str(index)
        cache_ancestors(local_path)
        with expect_errno(errno.ENOTEMPTY):
            local_path.parent.rmdir()
        remote_path.unlink()
        remote_path.parent.rmdir()
