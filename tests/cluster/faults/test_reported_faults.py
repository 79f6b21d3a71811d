"""Faults that users have reported against other distributed file systems.

journal/application-compatibility.md lists the reports, and the tests elsewhere that cover the rest.
"""

import contextlib
import ctypes
import errno
import os
import random

import h5py
import pytest

from support.client import call_concurrently, read_file, write_file
from support.posix import MIB

pytest_plugins = ["application_fixtures"]

DATA = random.Random(4).randbytes(9 * MIB + 1)
RACE_COUNT = 300

# A rank that no client with an index below 3 uses, in any layout.
SPARE_RANK = 3


def write_part(client_index, path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    assert os.pwrite(descriptor, DATA, client_index * len(DATA)) == len(DATA)
    return descriptor


@pytest.mark.sanitizer
def test_shared_file_is_complete_when_its_lowest_part_closes_last(
    application_store, clients, tmp_path
):
    """UnifyFS 47, 540 and 675: the last size wins, stage-out is short, a reader gets zeros."""
    descriptors = call_concurrently(clients, write_part, "shared")
    clients[0].call(read_file, "shared")  # Fills the caches before the writers close.
    for client, descriptor in reversed(list(zip(clients, descriptors))):
        client.call(os.close, descriptor)
    assert clients[0].call(read_file, "shared") == DATA * len(clients)
    application_store.run_cli("stage-out", "/", tmp_path / "archive")
    assert (tmp_path / "archive/shared").read_bytes() == DATA * len(clients)


def write_open_files_randomly(file_count):
    """Returns the expected contents of the files 0 to `file_count` - 1."""
    generator = random.Random(5)
    files = [open(str(index), "w+b", buffering=0) for index in range(file_count)]
    contents = [bytearray() for _ in files]
    for _ in range(2000):
        index, offset = generator.randrange(file_count), generator.randrange(5 * MIB)
        data = generator.randbytes(generator.randint(1, 100_000))
        os.pwrite(files[index].fileno(), data, offset)
        contents[index].extend(bytes(max(offset - len(contents[index]), 0)))
        contents[index][offset:offset + len(data)] = data
    for file in files:
        file.close()
    return contents


def test_random_writes_to_twenty_open_files(clients):
    """UnifyFS 411."""
    writer, reader = clients[:2]
    for index, expected in enumerate(writer.call(write_open_files_randomly, 20)):
        assert reader.call(read_file, str(index)) == expected


def create_exclusively(_client_index):
    """Returns the inode numbers of the files that this client has created."""
    inode_numbers = []
    for index in range(RACE_COUNT):
        with contextlib.suppress(FileExistsError), open(f"{index}.tmp", "xb") as file:
            inode_numbers.append(os.fstat(file.fileno()).st_ino)
    return inode_numbers


def rename_temporary_files(client_index):
    """Returns the new names of the files that this client has renamed."""
    names = []
    for index in range(RACE_COUNT):
        with contextlib.suppress(FileNotFoundError):
            os.rename(f"{index}.tmp", f"{index}.{client_index}")
            names.append(f"{index}.{client_index}")
    return names


@pytest.mark.sanitizer
def test_racing_creates_and_renames_succeed_once(clients):
    """UnifyFS 47: ids collide and O_EXCL is not atomic. pytorch-image-models 693: renames race."""
    inode_numbers = sum(call_concurrently(clients, create_exclusively), [])
    assert len(inode_numbers) == len(set(inode_numbers)) == RACE_COUNT
    names = sum(call_concurrently(clients, rename_temporary_files), [])
    assert len(names) == RACE_COUNT
    assert sorted(clients[0].call(os.listdir)) == sorted(names)


def test_writes_follow_a_file_that_is_renamed(clients):
    """Curvine 604."""
    writer, other = clients[:2]
    descriptor = writer.call(write_part, 1, "checkpoint.tmp")
    other.call(os.rename, "checkpoint.tmp", "checkpoint")
    writer.call(os.pwrite, descriptor, DATA, 0)
    writer.call(os.close, descriptor)
    assert other.call(read_file, "checkpoint") == DATA * 2


def write_oversized_dataset():
    """Returns the errno of the first write that fails."""
    file = h5py.File("large.h5", "w")
    dataset = file.create_dataset("data", (1024, MIB), "u1")
    with pytest.raises(OSError) as failure:
        for index in range(len(dataset)):
            dataset[index] = bytearray(DATA[:MIB])
    return failure.value.errno


@pytest.mark.parametrize("store_options", [["--memory", "64M", "--disk", "0"]], ids=["small"])
def test_full_store_fails_an_hdf5_write(clients):
    """Hermes 436 and CHFS: a write succeeds although there is no space."""
    assert clients[0].call(write_oversized_dataset) == errno.ENOSPC


def call_stat_variants(path):
    """Returns the raw result of each variant, by its name."""
    libc = ctypes.CDLL(None)
    directory, descriptor = os.open(".", os.O_RDONLY), os.open(path, os.O_RDONLY)
    stat_version = int(os.uname().machine == "x86_64")
    results = {}
    for name, old_name, leading_arguments, trailing_arguments in [
        ("stat", "__xstat", [path], []),
        ("lstat", "__lxstat", [path], []),
        ("fstat", "__fxstat", [descriptor], []),
        ("fstatat", "__fxstatat", [directory, path], [0]),
    ]:
        for suffix in ("", "64"):
            for symbol, version in [(name + suffix, []), (old_name + suffix, [stat_version])]:
                status = ctypes.create_string_buffer(256)
                assert libc[symbol](*version, *leading_arguments, status, *trailing_arguments) == 0
                results[symbol] = status.raw
    return results


def test_stat_variants_of_old_and_new_glibc_agree(application_store, clients, start_client):
    """UnifyFS 114: HDF5 fails because __fxstat is not handled."""
    clients[1].call(write_file, "file", DATA)
    results = clients[0].call(call_stat_variants, b"file")
    expected = start_client(application_store.mounts[0]).call(call_stat_variants, b"file")["stat"]
    assert results == dict.fromkeys(results, expected)


def test_rewrite_with_the_same_size_and_mtime_is_seen(clients):
    """GlusterFS 887: caches are validated by the time."""
    writer, reader = clients[:2]
    descriptor = reader.call(os.open, "file", os.O_RDONLY | os.O_CREAT)
    for data in (b"first", b"other", b"third"):
        writer.call(write_file, "file", data)
        writer.call(os.utime, "file", (1000, 1000))
        assert reader.call(os.pread, descriptor, 100, 0) == data
    assert reader.call(read_file, "file") == data


def test_timestamps_and_rsync_during_reprotection(application_store, clients, tmp_path):
    """GlusterFS 709: copies differ in their timestamps. 1911: rsync's rename fails in a repair."""
    source = tmp_path / "source"
    source.mkdir()

    def synchronize_files(size):
        for index in range(100):
            (source / str(index)).write_bytes(DATA[index:index + size])
        clients[0].run_shell('rsync -a "$1/" copy', source)

    list_timestamps = r"find copy -printf '%p %T@ %C@\n' | sort"
    synchronize_files(MIB)
    expected = clients[1].run_shell(list_timestamps)
    application_store.kill_node(SPARE_RANK)
    assert clients[2].run_shell(list_timestamps) == expected

    synchronize_files(1000)
    application_store.wait_until_protected(len(application_store.mounts) - 1)
    clients[1].run_shell('diff -r "$1" copy', source)


def test_fsync_publishes_and_o_trunc_erases(clients):
    """CHFS: fsync returns before the flush, and old bytes survive O_TRUNC."""
    writer, reader = clients[:2]
    writer.call(os.fsync, writer.call(write_part, 0, "file"))
    assert reader.call(read_file, "file") == DATA
    writer.call(write_file, "file", b"end", offset=len(DATA))
    assert reader.call(read_file, "file") == bytes(len(DATA)) + b"end"


def test_file_created_with_a_read_only_mode_gets_its_data(clients):
    """CHFS."""
    writer, reader = clients[:2]
    writer.call(os.umask, 0o222)
    writer.call(write_file, "file", DATA)
    assert reader.call(read_file, "file") == DATA
    assert reader.call(os.stat, "file").st_mode & 0o777 == 0o444


def test_similar_names_do_not_collide(clients):
    """CHFS: the name "log:1" is also the key of a chunk of "log"."""
    writer, reader = clients[:2]
    names = ["log", "log:1", "log.1", "log\x01", "LOG", "n" * 255, "n" * 254 + "m", "é" * 127 + "e"]
    for index, name in enumerate(names):
        writer.call(write_file, name, DATA[index:])
    assert sorted(reader.call(os.listdir)) == sorted(names)
    for index, name in enumerate(names):
        assert reader.call(read_file, name) == DATA[index:]
