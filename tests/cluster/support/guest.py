"""Runs commands as root under another Linux kernel, in QEMU's software emulation.

The guest sees this machine's files at their usual paths, and its changes to them are discarded. It
has an empty ext4 file system at /scratch, which is its $TMPDIR, cgroup v2 at /sys/fs/cgroup, and no
network but loopback. For NFS, see nfs.py.

Usage, from tests/cluster: python3 -m support.guest [--kernel VERSION] COMMAND...
"""

import argparse
import contextlib
import math
import os
import shlex
import subprocess
import sys
import tempfile
import time
import warnings
from pathlib import Path

from .guest_image import KERNEL_SUITES, prepare_emulator, prepare_kernel, run_tool, write_initramfs
from .system import BIN_DIRECTORY, REPOSITORY_DIRECTORY

DEFAULT_KERNEL = "6.1"
GUEST_TESTS_DIRECTORY = REPOSITORY_DIRECTORY / "tests/cluster/guest"
BOOT_TIMEOUT_SECONDS = 90  # A boot takes about 20 s on a machine with 4 runnable threads per core.
MAX_BOOT_COUNT = 3


def write_command_script(path, command):
    environment = {
        "PATH": "/usr/sbin:/usr/bin",
        "HOME": "/root",
        "TMPDIR": "/scratch",
        "MAYFLY_BUILD_DIR": BIN_DIRECTORY.parent,
        "PYTHONUNBUFFERED": 1,
    }
    words = ["env", "-i", *(f"{name}={value}" for name, value in environment.items()), *command]
    path.write_text(
        f"cd {shlex.quote(str(REPOSITORY_DIRECTORY))} && exec {shlex.join(map(str, words))}\n"
    )


def build_qemu_command(directory, kernel_directory, cpu_count, memory_mib):
    share = "local,security_model=none,multidevs=remap"
    return [
        *prepare_emulator(),
        *("-nodefaults", "-no-reboot", "-display", "none"),
        # Emulated AVX is slower than the SSE code that replaces it.
        *("-accel", "tcg,thread=multi", "-cpu", "Westmere"),
        *("-smp", str(cpu_count), "-m", str(memory_mib)),
        *("-kernel", kernel_directory / "vmlinuz", "-initrd", directory / "initramfs"),
        *("-append", "console=ttyS0 quiet panic=-1 mitigations=off no_timer_check"),
        *("-serial", f"file:{directory}/console"),
        *("-drive", f"file={directory}/disk,format=raw,if=virtio,cache=unsafe"),
        *("-virtfs", f"{share},mount_tag=host,path=/,readonly=on"),
        *("-virtfs", f"{share},mount_tag=exchange,path={directory}/exchange"),
    ]


def read_if_present(path):
    return path.read_text(errors="backslashreplace") if path.exists() else ""


def create_disk(path):
    path.write_bytes(b"")
    os.truncate(path, 8 << 30)
    run_tool("/sbin/mkfs.ext4", "-q", "-O", "^has_journal", path)


def run_emulator(qemu, output_path, boot_timeout_seconds, deadline):
    """Returns when the guest stops, at `deadline`, or if `output_path` does not appear in time."""
    # With autogroup scheduling, a session of its own gives it the same CPU share as each store.
    with subprocess.Popen(qemu, stdin=subprocess.DEVNULL, start_new_session=True) as process:
        try:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(min(boot_timeout_seconds, deadline - time.monotonic()))
            if output_path.exists():
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(deadline - time.monotonic())
        finally:
            process.kill()


def run_in_guest(command, kernel=DEFAULT_KERNEL, cpu_count=4, memory_mib=3072, timeout_seconds=500):
    """Boots a guest, and runs `command` in the repository's root.

    A boot that hangs or fails before `command` has started is repeated, with a warning.
    Returns a CompletedProcess, whose `stdout` includes the standard error. After a failure, its
    `stderr` has the end of the kernel's log, with the stacks of the blocked tasks.
    """
    kernel_directory = prepare_kernel(kernel)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        exchange = directory / "exchange"
        exchange.mkdir()
        write_command_script(exchange / "command", command)
        write_initramfs(directory / "initramfs", kernel_directory)
        qemu = build_qemu_command(directory, kernel_directory, cpu_count, memory_mib)
        deadline = time.monotonic() + timeout_seconds
        for boot_timeout_seconds in [BOOT_TIMEOUT_SECONDS] * (MAX_BOOT_COUNT - 1) + [math.inf]:
            create_disk(directory / "disk")
            run_emulator(qemu, exchange / "output", boot_timeout_seconds, deadline)
            console = read_if_present(directory / "console")
            if (exchange / "output").exists():  # The guest creates it before it runs `command`.
                break
            warnings.warn(f"the guest did not boot:\n{console}")
        output, exit_code = (read_if_present(exchange / name) for name in ["output", "exit_code"])
        failure = ("the guest stopped before its command had ended" if time.monotonic() < deadline
                   else f"the guest still ran after {timeout_seconds} s")
        assert exit_code, f"{failure}:\n{output}\n{console}"
        return subprocess.CompletedProcess(command, int(exit_code), output,
                                           read_if_present(exchange / "kernel_log"))


def run_pytest_in_guest(*arguments, **guest_options):
    """Asserts that pytest passes in a guest. Relative paths start at the repository's root."""
    # Loading every installed plugin takes many seconds under emulation.
    pytest = ["env", "PYTEST_DISABLE_PLUGIN_AUTOLOAD=1", "/usr/bin/python3", "-m", "pytest",
              "-p", "pytest_timeout", "-p", "no:cacheprovider"]
    result = run_in_guest([*pytest, *arguments], **guest_options)
    print(result.stdout, result.stderr)
    assert result.returncode == 0, "pytest failed in the guest; see the captured output"


def main():
    parser = argparse.ArgumentParser(description="Runs a command in a guest.")
    parser.add_argument("--kernel", choices=KERNEL_SUITES, default=DEFAULT_KERNEL)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    result = run_in_guest(arguments.command, arguments.kernel)
    print(result.stdout, end="")
    return result.returncode


if __name__ == "__main__":
    sys.exit(main())
