"""The guest offers what other guest tests rely on."""

import signal
import subprocess
from pathlib import Path

from support.nfs import NfsCluster


def test_cgroup_limits_memory():
    cgroup = Path("/sys/fs/cgroup/limited")
    cgroup.mkdir()
    (cgroup / "memory.max").write_text("16M")
    script = f"echo $$ > {cgroup}/cgroup.procs; exec dd if=/dev/zero of=/dev/null bs=64M count=1"
    assert subprocess.run(["sh", "-c", script], timeout=60).returncode == -signal.SIGKILL


def test_nfs_clients_have_separate_caches(tmp_path):
    first, second, third = NfsCluster(tmp_path).clients
    assert not (second / "file").exists()
    (first / "file").write_text("data")
    assert (third / "file").read_text() == "data"
    assert not (second / "file").exists()
