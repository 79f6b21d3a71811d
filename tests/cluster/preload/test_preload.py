"""The preload library and the C API against a live store: libc's calls, and the command line."""

import os
import pwd
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from fault_fixtures import is_sanitized_build
from support.preload import PRELOAD_LIBRARY, run_test_program
from support.store import Store
from support.system import PRELOAD_PREFIX, wait_until
from support.unprivileged import copy_programs, get_unprivileged_prefix

pytestmark = pytest.mark.sanitizer

IOCTL_CALL_NUMBER = "16"
PRINT_PRELOAD_COMMAND = ("sh", "-c", 'printf %s "$LD_PRELOAD"')


@pytest.mark.parametrize(
    "command_prefix, test_filter",
    [
        pytest.param(PRELOAD_PREFIX, "*", id="with_library", marks=pytest.mark.unoptimized),
        # Shows that the expected results are the kernel's.
        pytest.param((), "Store*", id="without_library"),
    ],
)
def test_libc_calls(start_store, command_prefix, test_filter):
    run_test_program(start_store(), command_prefix, "preload_test", test_filter)


@pytest.mark.skipif(os.geteuid() != 0, reason="every other test already runs without root")
def test_libc_calls_without_root(tmp_path, monkeypatch):
    user = pwd.getpwnam("nobody")
    script = (
        'MAYFLY_TEST_DIRECTORY="${MAYFLY_MOUNTS%%:*}" '
        'MAYFLY_TEST_PEER_DIRECTORY="${MAYFLY_MOUNTS##*:}" exec "$0"'
    )
    with tempfile.TemporaryDirectory() as directory:
        bin_directory = copy_programs(Path(directory), "preload_test", monkeypatch)
        with Store(Path(directory) / "store") as store:
            for path in [directory, store.directory]:
                os.chown(path, user.pw_uid, user.pw_gid)
            store.run_job(
                *(3, "--", "sh", "-c", script, bin_directory / "preload_test"),
                command_prefix=get_unprivileged_prefix(user, tmp_path),
            )


@pytest.mark.parametrize(
    "module",
    sorted(Path(__file__).parents[1].glob("semantics/test_posix_*.py")),
    ids=lambda path: path.stem,
)
def test_posix_semantics(store, tmp_path, module):
    """Those tests make their calls in pytest's own process, which must start after the store."""
    command = [sys.executable, "-m", "pytest", "-k", "not direct_reads", module]
    store.run_job(3, "--", *command, "--basetemp", tmp_path / "inner", timeout=500)


@pytest.mark.parametrize("command_prefix", [(), PRELOAD_PREFIX], ids=["alone", "preloaded"])
def test_c_api(start_store, command_prefix):
    if command_prefix and is_sanitized_build():
        pytest.skip("a sanitizer's runtime replaces the same functions as the preload library")
    run_test_program(start_store(3, "--memory", "1G"), command_prefix, "c_api_test")


@pytest.mark.unoptimized
def test_library_needs_only_glibc_and_exports_no_cpp_symbols():
    headers = subprocess.check_output(["objdump", "-p", PRELOAD_LIBRARY], text=True)
    needed = {line.split()[1] for line in headers.splitlines() if "NEEDED" in line}
    glibc_libraries = {"libc.so.6", "libdl.so.2", "libpthread.so.0"}
    assert {name for name in needed if not name.startswith("ld-")} == glibc_libraries
    assert " _Z" not in subprocess.check_output(["nm", "-D", PRELOAD_LIBRARY], text=True)


def test_run_preloads_unless_disabled(store):
    assert store.run_job(2, "--", *PRINT_PRELOAD_COMMAND).stdout == PRELOAD_LIBRARY
    assert store.run_job(2, "--no-preload", "--", *PRINT_PRELOAD_COMMAND).stdout == ""


def test_exec_adds_library_once_and_needs_no_store(store):
    result = store.run_cli(
        *("exec", "--", *PRELOAD_PREFIX, *PRINT_PRELOAD_COMMAND),
        command_prefix=("env", "LD_PRELOAD=libm.so.6"),
    )
    assert result.stdout == f"libm.so.6:{PRELOAD_LIBRARY}"


def test_exec_reports_exit_codes(store):
    store.run_cli("exec", "--", "sh", "-c", "exit 7", expected_code=7)
    assert "/missing" in store.run_cli("exec", "--", "/missing", expected_code=127).stderr
    assert "exec needs a COMMAND" in store.run_cli("exec", expected_code=2).stderr


def test_flock_on_a_directory_excludes_across_nodes(start_store):
    directories = [mount / "locked" for mount in start_store().mounts]
    directories[0].mkdir()

    def try_lock(directory, *options, command_prefix=PRELOAD_PREFIX):
        command = [*command_prefix, "flock", "--conflict-exit-code=99", *options, directory, "true"]
        return subprocess.run(command, timeout=60).returncode

    command = [*PRELOAD_PREFIX, "flock", "--shared", directories[0], "sh", "-c", "echo; read line"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        assert try_lock(directories[1], "--nonblock", "--shared") == 0
        assert try_lock(directories[1], "--nonblock") == 99
        assert try_lock(directories[1], "--timeout=0.2") == 99
        assert try_lock(directories[0], "--nonblock", command_prefix=()) == 99
    assert try_lock(directories[1]) == 0


def test_wait_for_a_directory_lock_outlasts_a_stop(start_store):
    mounts = start_store().mounts
    command = [*PRELOAD_PREFIX, "flock", mounts[0], "sh", "-c", "echo; read line"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        # Unlike Python and flock(1), Perl does not repeat the call after EINTR.
        script = "open(my $directory, '<', $ARGV[0]); flock($directory, 2) or die $!"
        waiter = subprocess.Popen([*PRELOAD_PREFIX, "perl", "-e", script, mounts[1]])
        process = Path(f"/proc/{waiter.pid}")
        wait_until(lambda: (process / "syscall").read_text().startswith(
            f"{IOCTL_CALL_NUMBER} 0x3 0x4df2"))
        waiter.send_signal(signal.SIGSTOP)
        wait_until(lambda: "(stopped)" in (process / "status").read_text())
        waiter.send_signal(signal.SIGCONT)
    assert waiter.wait(60) == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_bind_mounts_and_later_submounts_are_obeyed(start_store, tmp_path):
    mounts = start_store(2).mounts
    (tmp_path / "view").mkdir()
    script = """cd "$0"; echo kept > file; mkdir hidden
                mount -t tmpfs tmpfs hidden; echo data > hidden/file
                mount --bind -o ro . "$1"; cd "$1"; sh -c 'echo lost > file'; rm file; true"""
    subprocess.run(["unshare", "--mount", *PRELOAD_PREFIX, "sh", "-c", script, mounts[0],
                    tmp_path / "view"], check=True, timeout=60)
    assert os.listdir(mounts[1] / "hidden") == []
    assert (mounts[1] / "file").read_text() == "kept\n"


def test_first_open_at_the_descriptor_limit_keeps_directory_locks(start_store):
    mounts = start_store(2).mounts
    command = [*PRELOAD_PREFIX, "flock", mounts[0], "sh", "-c", "echo; read line"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        # Perl's first open takes the last free descriptor.
        script = """open(my $directory, '<', $ARGV[0]) or exit 2; close STDIN;
                    exit(flock($directory, 6) ? 1 : 0)"""
        subprocess.run(["prlimit", "--nofile=4", "env", f"LD_PRELOAD={PRELOAD_LIBRARY}", "perl",
                        "-e", script, mounts[1]], stdin=subprocess.DEVNULL, check=True, timeout=60)
