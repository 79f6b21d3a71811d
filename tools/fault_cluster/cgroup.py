"""A memory limit that the kernel enforces, under cgroup v1 or v2."""

import tempfile
from pathlib import Path

from .polling import wait_until

CGROUP_ROOT = Path("/sys/fs/cgroup")


class MemoryCgroup:
    """A new cgroup below this process's own (v1) or beside it (v2), without swap."""

    def __init__(self, limit_bytes: int) -> None:
        entries = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().split())
        own_paths = {controllers: path.lstrip("/") for _, controllers, path in entries}
        if "memory" in own_paths:
            parent = CGROUP_ROOT / "memory" / own_paths["memory"]
            settings = {"memory.limit_in_bytes": limit_bytes, "memory.swappiness": 0}
            self._events_name = "memory.oom_control"
        else:
            # In v2, a cgroup that contains processes cannot have children with controllers.
            parent = CGROUP_ROOT / Path(own_paths[""]).parent
            settings = {"memory.max": limit_bytes, "memory.swap.max": 0}
            self._events_name = "memory.events"
        self._directory = Path(tempfile.mkdtemp(prefix="mayfly-", dir=parent))
        try:
            for name, value in settings.items():
                (self._directory / name).write_text(str(value))
        except OSError:
            self.close()
            raise

    def close(self) -> None:
        wait_until(lambda: not (self._directory / "cgroup.procs").read_text(),
                   f"{self._directory} has no processes")
        self._directory.rmdir()

    def get_command_prefix(self) -> list[str]:
        return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(self._directory / "cgroup.procs")]

    def get_oom_kill_count(self) -> int:
        words = (self._directory / self._events_name).read_text().split()
        return int(words[words.index("oom_kill") + 1])
