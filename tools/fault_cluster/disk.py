"""A node's disk directory on a file system of its own, and the faults of that disk."""

import fcntl
import os
import struct
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
FS_IOC_GETFLAGS = 0x80086601
FS_IOC_SETFLAGS = 0x40086602
FS_IMMUTABLE_FL = 0x10
BLOCK_SIZE = 16384
SECTOR_SIZE = 512


class DiskCounters(NamedTuple):
    read_count: int
    read_bytes: int
    written_bytes: int


class Disk:
    """An ext4 file system of `size_bytes` in a sparse image, mounted at `directory`."""

    def __init__(self, directory: Path, size_bytes: int) -> None:
        self.directory = directory
        self._image = directory.with_suffix(".image")
        self._is_frozen = False
        directory.mkdir()
        self._image.touch()
        subprocess.run(["mkfs.ext4", "-q", "-m0", self._image, f"{size_bytes >> 10}k"], check=True)
        # The kernel would write the inode tables in the background.
        subprocess.run(["mount", "-o", "loop,noinit_itable", self._image, directory], check=True)
        device = directory.stat().st_dev
        self._statistics_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def close(self) -> None:
        subprocess.run(["umount", "--lazy", self.directory], check=True)
        self._image.unlink()

    def read_counters(self) -> DiskCounters:
        fields = list(map(int, self._statistics_path.read_text().split()))
        return DiskCounters(fields[0], fields[2] * SECTOR_SIZE, fields[6] * SECTOR_SIZE)

    def fail_all_io(self) -> None:
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN,
                        struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def block_writes(self) -> None:
        subprocess.run(["fsfreeze", "--freeze", self.directory], check=True)
        self._is_frozen = True

    def unblock_writes(self) -> None:
        """A process cannot exit while one of its writes is blocked."""
        if self._is_frozen:
            subprocess.run(["fsfreeze", "--unfreeze", self.directory], check=True)
            self._is_frozen = False

    def refuse_writes(self, pid: int) -> None:
        """Makes the disk file of daemon `pid` immutable, since its mount cannot turn read-only."""
        with open(self._find_disk_file(pid), "rb") as file:
            flags, = struct.unpack("I", fcntl.ioctl(file, FS_IOC_GETFLAGS, bytes(4)))
            fcntl.ioctl(file, FS_IOC_SETFLAGS, struct.pack("I", flags | FS_IMMUTABLE_FL))

    def use_up_space(self, pid: int) -> None:
        """Takes all free space, and what daemon `pid` has preallocated but not written."""
        path = self._find_disk_file(pid)
        with open(path, "rb") as file:
            written_bytes = os.lseek(file.fileno(), 0, os.SEEK_HOLE)
        # The margin covers the writes in flight.
        offset = written_bytes + (16 << 20)
        subprocess.run(["fallocate", "--punch-hole", f"--offset={offset}",
                        f"--length={max(path.stat().st_size - offset, 1)}", path], check=True)
        usage = os.statvfs(self.directory)
        subprocess.run(["fallocate", f"--length={usage.f_blocks * usage.f_frsize}",
                        self.directory / "filler"], stderr=subprocess.DEVNULL)

    def corrupt_blocks(self, pid: int, count: int) -> None:
        """Overwrites 512 bytes in each of the first `count` pages of the disk file of `pid`."""
        with open(self._find_disk_file(pid), "r+b", buffering=0) as file:
            for index in range(count):
                os.pwrite(file.fileno(), os.urandom(512), index * BLOCK_SIZE)
            os.fsync(file.fileno())

    def _find_disk_file(self, pid: int) -> Path:
        device = self.directory.stat().st_dev
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if path.readlink().is_relative_to(self.directory) and path.stat().st_dev == device:
                    return path
        raise RuntimeError(f"process {pid} has no file in {self.directory}")
