"""Limits on memory, processor time and I/O that the kernel enforces, under cgroup v1 or v2."""

import os
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Literal

from .polling import wait_until

CGROUP_ROOT = Path("/sys/fs/cgroup")


def find_cgroup(controller: str, pid: int | str = "self") -> tuple[Path, bool]:
    """Returns the directory of a process's cgroup for `controller`, and whether it is of v1."""
    lines = Path(f"/proc/{pid}/cgroup").read_text().split()
    paths = {name: path.lstrip("/") for _, names, path in (line.split(":", 2) for line in lines)
             for name in names.split(",")}
    if controller in paths:
        return CGROUP_ROOT / controller / paths[controller], True
    return CGROUP_ROOT / paths[""], False


def create_cgroup(controller: str, v1_settings: Mapping[str, object],
                  v2_settings: Mapping[str, object]) -> Path:
    """Returns the directory of a new cgroup below this process's own (v1) or beside it (v2)."""
    own, is_v1 = find_cgroup(controller)
    # In v2, a cgroup that contains processes cannot have children with controllers.
    parent = own if is_v1 or own == CGROUP_ROOT else own.parent
    directory = Path(tempfile.mkdtemp(prefix="mayfly-", dir=parent))
    try:
        for name, value in (v1_settings if is_v1 else v2_settings).items():
            (directory / name).write_text(str(value))
    except OSError:
        directory.rmdir()
        raise
    return directory


@contextmanager
def limit_processor_time(pid: int, percent: int) -> Iterator[None]:
    """Gives all threads of process `pid` together `percent` of one core, in periods of 100 ms."""
    original, _ = find_cgroup("cpu", pid)
    quota_us = percent * 1000
    directory = create_cgroup("cpu", {"cpu.cfs_quota_us": quota_us}, {"cpu.max": quota_us})
    try:
        (directory / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        with suppress(ProcessLookupError):
            (original / "cgroup.procs").write_text(str(pid))
        directory.rmdir()


class Cgroup:
    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def close(self) -> None:
        wait_until(lambda: not (self._directory / "cgroup.procs").read_text(),
                   f"{self._directory} has no processes")
        self._directory.rmdir()

    def get_command_prefix(self) -> list[str]:
        return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(self._directory / "cgroup.procs")]


class MemoryCgroup(Cgroup):
    """A new cgroup without swap."""

    def __init__(self, limit_bytes: int) -> None:
        super().__init__(create_cgroup(
            "memory", {"memory.limit_in_bytes": limit_bytes, "memory.swappiness": 0},
            {"memory.max": limit_bytes, "memory.swap.max": 0}))
        _, is_v1 = find_cgroup("memory")
        self._events_name = "memory.oom_control" if is_v1 else "memory.events"

    def get_oom_kill_count(self) -> int:
        words = (self._directory / self._events_name).read_text().split()
        return int(words[words.index("oom_kill") + 1])


class IoCgroup(Cgroup):
    """Throttles each device that holds one of `directories`: a whole disk or a loop device."""

    def __init__(self, directories: Iterable[Path]) -> None:
        super().__init__(create_cgroup("blkio", {}, {}))
        _, self._is_v1 = find_cgroup("blkio")
        devices = [directory.stat().st_dev for directory in directories]
        self._devices = [f"{os.major(device)}:{os.minor(device)}" for device in devices]

    def remove_limits(self) -> None:
        """A process cannot exit while its I/O is throttled."""
        self.set_limit("iops", None)
        self.set_limit("bps", None)

    def set_limit(self, unit: Literal["iops", "bps"], limit: int | None,
                  directions: Iterable[str] = ("read", "write")) -> None:
        """Limits `directions` each to `limit` operations or bytes a second, or to none."""
        for direction in directions:
            if self._is_v1:
                name, value = f"blkio.throttle.{direction}_{unit}_device", str(limit or 0)
            else:
                name, value = "io.max", f"{direction[0]}{unit}={limit or 'max'}"
            for device in self._devices:
                (self._directory / name).write_text(f"{device} {value}")
