"""The records of mapped pages outlast a scan of another file that is open with O_RDWR."""

import ctypes
import mmap
import os
import random

from support.posix import CACHED_MODE, MIB, map_file, open_descriptor

# A daemon with 256 MiB has records for about 230 MiB, and copies of less than 1 MiB.
SCANNED_SIZE = 400 * MIB


def test_scan_keeps_the_copy_that_a_merge_needs(start_store):
    local, remote = start_store(3, environment=CACHED_MODE).mounts[:2]
    generator = random.Random(1)
    expected = bytearray(generator.randbytes(mmap.PAGESIZE))
    (local / "mapped").write_bytes(expected)
    (local / "scanned").write_bytes(generator.randbytes(8 * MIB))
    with map_file(local / "mapped") as mapping, open(local / "scanned", "r+b") as scanned:
        mapping[1000:2000] = expected[1000:2000] = generator.randbytes(1000)
        scanned.read()
        with open_descriptor(remote / "mapped", os.O_WRONLY) as writer:
            for offset in (0, 3000):
                expected[offset:offset + 100] = generator.randbytes(100)
                os.pwrite(writer, expected[offset:offset + 100], offset)
            mapping.flush()
    assert (remote / "mapped").read_bytes() == expected


def test_scan_drops_no_mapped_page(start_store):
    """A dropped page would lose the bytes of a transfer that has pinned it."""
    local = start_store(3, environment=CACHED_MODE).mounts[0]
    (local / "mapped").write_bytes(b"x" * mmap.PAGESIZE)
    with map_file(local / "mapped") as mapping:
        assert mapping[0] == ord("x")
        with open_descriptor(local / "scanned", os.O_RDWR | os.O_CREAT) as scanned:
            os.ftruncate(scanned, SCANNED_SIZE)
            for offset in range(0, SCANNED_SIZE, MIB):
                assert os.pread(scanned, 1, offset) == b"\0"
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        residency = ctypes.c_ubyte()
        assert ctypes.CDLL(None).mincore(address, ctypes.c_size_t(1), ctypes.byref(residency)) == 0
        assert residency.value & 1
