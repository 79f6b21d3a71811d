"""Creates and compares directory trees and staging reports."""

import base64
import ctypes
import json
import os
import random
import stat

LZMA_CRC64 = ctypes.CFUNCTYPE(ctypes.c_uint64, ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64)(
    ("lzma_crc64", ctypes.CDLL("liblzma.so.5"))
)


def write_files(directory, sizes):
    """Creates a file of seeded random bytes for each item of {relative path: size}."""
    generator = random.Random(1)
    for name, size in sizes.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(generator.randbytes(size))
    return directory


def read_tree(directory, has_directory_mtimes=True):
    """Returns {relative path: (mode, mtime, size, CRC-64/XZ)}."""
    tree = {}
    pending_paths = list(directory.iterdir())
    while pending_paths:
        path = pending_paths.pop()
        # Opening a directory of the store makes its times current, and would hide stale ones.
        status = path.lstat()
        if stat.S_ISDIR(status.st_mode):
            pending_paths.extend(path.iterdir())
            details = (status.st_mtime_ns if has_directory_mtimes else None, None, None)
        else:
            contents = os.fsencode(os.readlink(path)) if path.is_symlink() else path.read_bytes()
            details = (status.st_mtime_ns, len(contents), compute_checksum(contents))
        tree[str(path.relative_to(directory))] = (status.st_mode, *details)
    return tree


def compute_checksum(contents):
    """Uses liblzma, which is independent of the product's implementation."""
    return f"crc64-xz:{LZMA_CRC64(contents, len(contents), 0):016x}"


def read_report(report):
    """Returns the files' lines by their exact path, and asserts that no path has two."""
    lines = {}
    for line in map(json.loads, report.read_bytes().splitlines()):
        if line.get("unfinished"):
            continue
        path = line["path"]
        if "path_base64" in line:
            path = os.fsdecode(base64.b64decode(line["path_base64"]))
        assert path not in lines
        lines[path] = line
    return lines


def read_unfinished_cause(report):
    """Returns the error of the line that marks the job as unfinished, or None."""
    lines = map(json.loads, report.read_bytes().splitlines())
    return next((line["error"] for line in lines if line.get("unfinished")), None)


def read_failures(report):
    return {path: line["error"] for path, line in read_report(report).items() if line["error"]}


def assert_report_matches(report, tree, is_finished=True):
    assert (read_unfinished_cause(report) is None) == is_finished
    actual = {
        path: (line["status"], line["size"], line["checksum"])
        for path, line in read_report(report).items()
    }
    assert actual == {
        path: ("ok", size, checksum) for path, (_, _, size, checksum) in tree.items() if checksum
    }
