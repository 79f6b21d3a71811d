"""The processes of one node: `mayfly daemon` is the supervisor, and forks the daemon."""

import os
import select
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from io import FileIO
from pathlib import Path

from ..promise_checker.status_samples import ResidentField, read_resident_bytes
from .polling import TIMEOUT_SECONDS

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]

# Ends a command when this process dies, even by SIGKILL.
CHILD_PREFIX = ["setpriv", "--pdeathsig", "KILL"]


class Node:
    def __init__(self, directory: Path, daemon_command: list[str],
                 disk_directories: Sequence[Path] = ()) -> None:
        self.mount = directory / "mount"
        self.state_directory = directory / "state"
        self._directory = directory
        self._start_count = 0
        directory.mkdir()
        self._command = [*CHILD_PREFIX, *daemon_command, f"--mount={self.mount}",
                         f"--state-dir={self.state_directory}", f"--log-dir={directory}",
                         *(f"--disk-dir={path}" for path in disk_directories or [directory])]
        self._daemon_pidfd: FileIO | None = None
        self._applications: list[subprocess.Popen[bytes]] = []

    def start_supervisor(self) -> None:
        self._start_count += 1
        self._supervisor_log_path = self._directory / f"supervisor-{self._start_count}.log"
        # Linux divides the processors among sessions (`sched_autogroup_enabled`). In the caller's
        # session, all daemons together would get the share of one application.
        with open(self._supervisor_log_path, "wb") as log:
            self.supervisor = subprocess.Popen(self._command, stdin=subprocess.DEVNULL, stdout=log,
                                               stderr=log, start_new_session=True)

    def read_logs(self) -> str:
        return "".join(f"== {path}\n{path.read_text(errors='replace')}"
                       for path in sorted(self._directory.glob("*.log")))

    def is_ready(self) -> bool:
        if self.supervisor.poll() is not None:
            raise RuntimeError(f"bring-up failed:\n{self.read_logs()}")
        return " is ready at " in self._supervisor_log_path.read_text()

    def attach_daemon(self, pid: int) -> None:
        self._daemon_pid = pid
        self._daemon_pidfd = FileIO(os.pidfd_open(pid))

    def get_memory_bytes(self, field: ResidentField) -> int:
        """Returns the daemon's current or peak resident set size."""
        return read_resident_bytes(self._daemon_pid, field)

    def has_client_session(self) -> bool:
        return "memfd:mayfly-session" in Path(f"/proc/{self._daemon_pid}/maps").read_text()

    def has_daemon(self) -> bool:
        return (self._daemon_pidfd is not None
                and not select.select([self._daemon_pidfd], [], [], 0)[0])

    def kill_daemon(self) -> None:
        self.signal_daemon(signal.SIGKILL)
        select.select([self._daemon_pidfd], [], [], TIMEOUT_SECONDS)

    def signal_daemon(self, signal_number: int) -> None:
        if self._daemon_pidfd is not None:
            with suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._daemon_pidfd.fileno(), signal_number)

    @contextmanager
    def throttle_daemon(self, run_seconds: float, stop_seconds: float) -> Iterator[None]:
        """Slows the daemon by stopping it for `stop_seconds` after each `run_seconds`."""
        is_finished = threading.Event()

        def alternate_signals() -> None:
            while not is_finished.is_set():
                self.signal_daemon(signal.SIGSTOP)
                is_finished.wait(stop_seconds)
                self.signal_daemon(signal.SIGCONT)
                time.sleep(run_seconds)

        thread = threading.Thread(target=alternate_signals)
        thread.start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()

    def signal_store(self, signal_number: int) -> None:
        self.supervisor.send_signal(signal_number)
        self.signal_daemon(signal_number)

    def start_application(self, command: list[str]) -> subprocess.Popen[bytes]:
        """Starts a session in the repository's root, which ends together with this node."""
        process = subprocess.Popen([*CHILD_PREFIX, *command], cwd=REPOSITORY_ROOT,
                                   start_new_session=True)
        self._applications.append(process)
        return process

    def signal_applications(self, signal_number: int) -> None:
        for process in self._applications:
            if process.poll() is None:
                os.killpg(process.pid, signal_number)

    def tear_down(self) -> None:
        """Ends all processes, whether the node is running, paused or dead."""
        self.signal_applications(signal.SIGKILL)
        self.signal_store(signal.SIGCONT)
        self.supervisor.terminate()
        try:
            self.supervisor.wait(TIMEOUT_SECONDS)
        finally:
            self.signal_store(signal.SIGKILL)
            self._daemon_pidfd = None
        for process in self._applications:
            process.wait(TIMEOUT_SECONDS)
