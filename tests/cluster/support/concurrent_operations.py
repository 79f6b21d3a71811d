"""The mutations and observations of the concurrent differential test. They run in clients.

Each write fills its range with one byte value, so contents are compared as runs of equal bytes.
"""

import contextlib
import errno
import mmap
import os
import random
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from .posix import KIB, MIB, allocate_range, open_descriptor

DATA_NAME = "data"
LINK_NAMES = ["link-0", "link-1", "link-2"]
VERSION_NAME = "version"
TEMPORARY_NAME = "version.tmp"

# The start of the file, a FUSE request boundary, and the first two chunk boundaries.
OFFSET_CENTERS = [0, MIB, 4 * MIB, 8 * MIB]

# The descriptors of DATA_NAME that a writer keeps open, by their flags.
writer_descriptors = {}


def choose_offset(generator):
    return abs(generator.choice(OFFSET_CENTERS) + generator.randint(-40 * KIB, 40 * KIB))


def choose_length(generator):
    return generator.randint(1, generator.choice([100, 8 * KIB, 64 * KIB, 1000 * KIB]))


def encode_runs(data, offset=0):
    """Returns (begin, end, value) for each run of equal bytes in `data`, which is at `offset`."""
    if not data:
        return []
    values = np.frombuffer(data, np.uint8)
    bounds = [0, *(np.flatnonzero(values[1:] != values[:-1]) + 1).tolist(), len(data)]
    return [(offset + begin, offset + end, data[begin]) for begin, end in zip(bounds, bounds[1:])]


def create_files():
    Path(DATA_NAME).touch()
    replace_version("initial")


def get_descriptor(flags):
    if flags not in writer_descriptors:
        writer_descriptors[flags] = os.open(DATA_NAME, flags)
    return writer_descriptors[flags]


def write_range(flags, offset, length, value):
    """With O_APPEND in `flags`, Linux ignores `offset`."""
    return os.pwrite(get_descriptor(flags), bytes([value]) * length, offset)


def allocate_data(flags, mode, offset, length):
    allocate_range(get_descriptor(flags), mode, offset, length)


def truncate_data(flags, size):
    os.ftruncate(get_descriptor(flags), size)


def open_with_truncation():
    os.close(os.open(DATA_NAME, os.O_WRONLY | os.O_TRUNC))


def store_into_mapping(offset, length, value):
    with open_descriptor(DATA_NAME, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        mapping[offset:offset + length] = bytes([value]) * length
        mapping.flush()


def sync_descriptors():
    for descriptor in writer_descriptors.values():
        os.fsync(descriptor)


def close_descriptors():
    while writer_descriptors:
        os.close(writer_descriptors.popitem()[1])


def replace_version(version):
    Path(TEMPORARY_NAME).write_text(version)
    os.rename(TEMPORARY_NAME, VERSION_NAME)


@dataclass
class Observation:
    """`result` maps a property, such as "size", to its value. Times are monotonic seconds."""

    method: str
    begin_time: float
    end_time: float
    result: dict


def describe_status(status):
    return {"size": status.st_size, "link_count": status.st_nlink}


class Observer:
    """Each `observe_` method makes one observation. `flags` are those of all its opens."""

    def __init__(self, flags, seed):
        self._flags = flags
        self._random = random.Random(seed)
        self._descriptor = os.open(DATA_NAME, flags)
        self._buffer_descriptor = os.memfd_create("observed")
        self._last_size = 0

    def close_descriptors(self):
        os.close(self._descriptor)
        os.close(self._buffer_descriptor)

    def _choose_range(self):
        """Prefers the end of the file, where appends and truncates take effect."""
        near_end = max(0, self._last_size - self._random.randrange(8 * KIB))
        offset = self._random.choice([near_end, choose_offset(self._random)])
        return offset, choose_length(self._random)

    def _describe_buffer(self, length, offset):
        return encode_runs(os.pread(self._buffer_descriptor, length, 0), offset)

    def observe_stat(self):
        return describe_status(os.stat(DATA_NAME))

    def observe_fstat(self):
        return describe_status(os.fstat(self._descriptor))

    def observe_seek_end(self):
        self._last_size = os.lseek(self._descriptor, 0, os.SEEK_END)
        return {"size": self._last_size}

    def observe_read(self):
        offset, length = self._choose_range()
        data = os.pread(self._descriptor, length, offset)
        result = {"read_runs": encode_runs(data, offset)}
        return result | ({"short_read_end": offset + len(data)} if len(data) < length else {})

    def observe_open(self):
        name = self._random.choice([DATA_NAME, *LINK_NAMES])
        try:
            descriptor = os.open(name, self._flags)
        except FileNotFoundError:
            return {"absent_names": {name}}
        os.close(self._descriptor)
        self._descriptor = descriptor
        observe = self._random.choice([self.observe_seek_end, self.observe_read])
        return {"present_names": {name}} | observe()

    def observe_mapping(self):
        """The kernel copies the bytes, so that a concurrent truncate gives EFAULT, not SIGBUS."""
        offset, length = self._choose_range()
        with open_descriptor(DATA_NAME, self._flags) as descriptor:
            try:
                mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
            except ValueError:
                return {"size": 0}
        with mapping:
            try:
                with memoryview(mapping)[offset:offset + length] as view:
                    copied_length = os.pwrite(self._buffer_descriptor, view, 0)
            except OSError as error:
                if error.errno != errno.EFAULT:
                    raise
                return {"short_mapping_end": offset}
            runs = self._describe_buffer(copied_length, offset)
            return {"size": len(mapping), "mapped_runs": runs}

    def observe_sendfile(self):
        offset, length = self._choose_range()
        os.lseek(self._buffer_descriptor, 0, os.SEEK_SET)
        with open_descriptor(DATA_NAME, self._flags) as descriptor:
            sent_length = os.sendfile(self._buffer_descriptor, descriptor, offset, length)
        result = {"mapped_runs": self._describe_buffer(sent_length, offset)}
        return result | ({"short_mapping_end": offset} if sent_length == 0 else {})

    def observe_version(self):
        return {"version": Path(VERSION_NAME).read_text()}

    def observe_listing(self):
        names = set(os.listdir()) - {TEMPORARY_NAME}
        return {"present_names": names, "absent_names": {DATA_NAME, *LINK_NAMES} - names}

    def observe_directory_mtime(self):
        return {"directory_mtime": os.stat(".").st_mtime_ns}

    def observe_opened_directory_mtime(self):
        with open_descriptor(".", os.O_RDONLY | os.O_DIRECTORY) as descriptor:
            return {"opened_directory_mtime": os.fstat(descriptor).st_mtime_ns}


OBSERVER_METHODS = [name for name in vars(Observer) if name.startswith("observe_")]


def record_observations(flags, methods, seed, stop_path):
    """Calls `methods` of an `Observer` in random order until the local file `stop_path` exists."""
    generator = random.Random(seed)
    observations = []
    with contextlib.ExitStack() as stack:
        observer = Observer(flags, seed)
        stack.callback(observer.close_descriptors)
        while not observations or not os.path.exists(stop_path):
            method = generator.choice(methods)
            begin_time = time.monotonic()
            try:
                result = getattr(observer, method)()
            except OSError as error:
                result = {"error": repr(error)}
            observations.append(Observation(method, begin_time, time.monotonic(), result))
            time.sleep(generator.choice([0, 0, 0.001]))
    return observations
