"""The operations of the differential test that are not plain functions of `os`.

They run in a client, and return only what the store and a local file system must agree on.
"""

import ctypes
import fcntl
import hashlib
import mmap
import os
import random
import stat

AT_FDCWD = -100
RENAME_NOREPLACE = 1

# An earlier mtime was set explicitly, and must be exact.
MAXIMUM_EXPLICIT_MTIME_NS = 10**18


def make_data(seed, size):
    return random.Random(seed).randbytes(size)


def summarize_data(data):
    return len(data), hashlib.sha1(data).hexdigest()


def get_status(path_or_descriptor, follow_symlinks=True):
    status = os.stat(path_or_descriptor, follow_symlinks=follow_symlinks)
    mode = stat.filemode(status.st_mode)
    if stat.S_ISDIR(status.st_mode):
        return mode
    return mode, status.st_size, status.st_nlink, min(status.st_mtime_ns, MAXIMUM_EXPLICIT_MTIME_NS)


def set_mtime(path_or_descriptor, mtime_ns):
    os.utime(path_or_descriptor, ns=(mtime_ns, mtime_ns))


def change_size(path, size):
    # Local file systems disagree on whether truncating a path to its size sets the mtime.
    if not os.path.isfile(path) or os.path.getsize(path) != size:
        os.truncate(path, size)


def list_directory(path):
    with os.scandir(path) as entries:
        return sorted(
            (entry.name, entry.is_symlink(), entry.is_dir(follow_symlinks=False))
            for entry in entries
        )


def rename_entry(source, target, flags):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), flags) != 0:
        raise OSError(ctypes.get_errno(), f"cannot rename {source} to {target}")


def link_entry(source, target):
    os.link(source, target, follow_symlinks=False)


def open_file(path, flags):
    """Returns a descriptor, or None for a directory, whose offsets and locks are not comparable."""
    descriptor = os.open(path, flags)
    if stat.S_ISDIR(os.fstat(descriptor).st_mode):
        os.close(descriptor)
        return None
    return descriptor


def read_whole_file(path):
    with open(path, "rb") as file:
        return summarize_data(file.read())


def write_whole_file(path, mode, seed, size):
    with open(path, mode) as file:
        return file.write(make_data(seed, size))


def read_sequentially(descriptor, size):
    return summarize_data(os.read(descriptor, size))


def write_sequentially(descriptor, seed, size):
    data = make_data(seed, size)
    written_size = os.writev(descriptor, [data[:size // 3], data[size // 3:]])
    if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_APPEND:
        # The offset after an append need not count the appends of other nodes.
        os.lseek(descriptor, 0, os.SEEK_END)
    return written_size


def read_range(descriptor, offset, size):
    return summarize_data(os.pread(descriptor, size, offset))


def write_range(descriptor, offset, seed, size):
    return os.pwrite(descriptor, make_data(seed, size), offset)


def change_flock(descriptor, operation):
    try:
        fcntl.flock(descriptor, operation)
    except BlockingIOError:
        # flock(2) lets a failed conversion lose the old lock. Linux drops it; the store keeps it.
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        raise


def read_mapping(descriptor):
    with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
        return summarize_data(mapping)


def write_mapping(descriptor, offset, seed, size):
    with mmap.mmap(descriptor, 0) as mapping:
        mapping.seek(offset % len(mapping))
        mapping.write(make_data(seed, min(size, len(mapping) - mapping.tell())))
        mapping[0] ^= 1  # Only a store that changes a byte has to set the mtime.
        mapping.flush()


def describe_tree(directory="."):
    """Returns the status and contents of everything below `directory`, by path."""
    tree = {}
    for name, is_symlink, is_directory in list_directory(directory):
        path = f"{directory}/{name}"
        read = os.readlink if is_symlink else describe_tree if is_directory else read_whole_file
        tree[path] = get_status(path, follow_symlinks=False), read(path)
    return tree
