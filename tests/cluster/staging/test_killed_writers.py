"""The kernel closes the files of a process that dies from a signal. They must not count as
complete, and the files of processes that end in any other way must."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from support.posix import KERNEL_VERSION
from support.precopies import kill_job, wait_until_saved
from support.staging import read_failures, read_report
from support.store import wait_for_exit
from support.system import BIN_DIRECTORY

# Each case runs in a process of its own, and writes the result that has its name.
CASES = """
import ctypes, fcntl, mmap, os, subprocess, sys, threading, time

def create(flags=os.O_WRONLY):
    return os.open(path, flags | os.O_CREAT)

def write(flags=os.O_WRONLY):
    descriptor = create(flags)
    os.pwrite(descriptor, b"data", 0)
    return descriptor

def die():
    os.kill(os.getpid(), int(os.environ["KILL_SIGNAL"]))
    time.sleep(60)

def run_child(function):
    if (child := os.fork()) == 0:
        function()
        os._exit(0)
    os.waitpid(child, 0)

def run_thread(function):
    thread = threading.Thread(target=function)
    thread.start()
    thread.join()

def start_idle_threads():
    for _ in range(8):
        threading.Thread(target=time.sleep, args=[60], daemon=True).start()

def run_shell(script):
    subprocess.run(["sh", "-c", script, path])

def store_in_mapping():
    descriptor = write(os.O_RDWR)
    os.fsync(descriptor)
    mapping = mmap.mmap(descriptor, 4)
    mapping[:2] = b"xx"
    die()

def store_without_descriptor(descriptor=None):
    # Python's mmap would keep a duplicate of the descriptor.
    descriptor = descriptor or write(os.O_RDWR)
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, 4, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    os.close(descriptor)
    ctypes.memmove(address, b"xx", 2)
    return lambda: libc.munmap(ctypes.c_void_p(address), 4)

def store_beside_later_mapper():
    os.close(write())
    mapped, stored = os.pipe(), os.pipe()
    if (rank := os.fork()) == 0:
        mapping = mmap.mmap(os.open(path, os.O_RDWR), 4)
        os.write(mapped[1], b"x")
        os.read(stored[0], 1)
        mapping[:1] = b"x"
        die()
    os.read(mapped[0], 1)
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 4)
    mapping[2:] = b"yy"
    os.write(stored[1], b"x")
    os.waitpid(rank, 0)

def store_in_inherited_mapping():
    mapping = mmap.mmap(write(os.O_RDWR), 4)
    run_child(lambda: (mapping.write(b"x"), die()))

def store_in_mapping_of_child(is_mapped_by_parent=False):
    descriptor = write(os.O_RDWR)
    mapping = is_mapped_by_parent and mmap.mmap(descriptor, 4)
    run_child(lambda: (os.closerange(descriptor + 1, 64), store_without_descriptor(descriptor),
                       die()))

def kill_subprocess_beside_mapping(closes_descriptor=False, **options):
    mapping = mmap.mmap(descriptor := write(os.O_RDWR), 4)
    if closes_descriptor:
        os.close(descriptor)
    child = subprocess.Popen(["sh", "-c", "kill -$KILL_SIGNAL $$"], **options)
    # Every kernel shows the state of a child that has not been reaped.
    os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
    mapping.write(b"x")
    mapping.flush()

def reap_subprocess_beside_mapping(script, prepare_child):
    mapping = mmap.mmap(descriptor := write(os.O_RDWR), 4)
    os.close(descriptor)
    subprocess.run(["sh", "-c", script + "kill -$KILL_SIGNAL $$"], preexec_fn=prepare_child)
    mapping.write(b"x")
    mapping.flush()

def store_after_execve():
    mapping = mmap.mmap(descriptor := write(os.O_RDWR), 4)
    os.close(descriptor)
    subprocess.run([sys.executable, __file__, path, "mapping_with_threads"], preexec_fn=os.getpid)
    mapping.close()

def kill_child_beside_synced_mapping():
    mapping = mmap.mmap(write(os.O_RDWR), 4)
    mapping.write(b"x")
    mapping.flush()
    run_child(die)

def kill_reader_beside_unsynced_stores():
    descriptor = write(os.O_RDWR)
    mapped, stored = os.pipe(), os.pipe()
    if (reader := os.fork()) == 0:
        os.close(descriptor)
        descriptor = os.open(path, os.O_RDWR)
        ctypes.CDLL(None).mmap(None, 4, 3, mmap.MAP_SHARED, descriptor, None)
        os.close(descriptor)
        os.write(mapped[1], b"x")
        os.read(stored[0], 1)
        die()
    os.read(mapped[0], 1)
    with mmap.mmap(descriptor, 4) as mapping:
        mapping.write(b"x")
    os.write(stored[1], b"x")
    os.waitpid(reader, 0)
    os.close(descriptor)

def resize_after_kill(resize):
    run_child(lambda: (write(), die()))
    resize(create())

def write_after_sync():
    descriptor = write()
    os.fsync(descriptor)
    os.write(descriptor, b"x")
    die()

def sync_and_close():
    descriptor = write()
    os.fsync(descriptor)
    os.close(descriptor)
    die()

def write_beside_survivor():
    descriptor = write()
    run_child(lambda: (write(), die()))
    os.pwrite(descriptor, b"more", 4)
    os.close(descriptor)

def write_beside_killed_child():
    descriptor = write()
    run_child(die)
    os.pwrite(descriptor, b"more", 4)
    os.close(descriptor)

def fork_beside_killed_rank():
    pipe = os.pipe()
    if (rank := os.fork()) == 0:
        os.read(pipe[0], 1)
        write()
        die()
    descriptor = write()
    os.write(pipe[1], b"x")
    os.waitpid(rank, 0)
    run_child(lambda: None)
    os.pwrite(descriptor, b"more", 4)
    os.close(descriptor)

def empty_after_lock():
    descriptor = write()
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    os.close(descriptor)
    create(os.O_WRONLY | os.O_TRUNC)
    die()

PARTIAL = {
    "resized": lambda: (os.close(write()), os.ftruncate(os.open(path, os.O_RDWR), 0), die()),
    "forking_survivor": fork_beside_killed_rank,
    "emptied_after_lock": empty_after_lock,
    "write_only": lambda: (write(), die()),
    "read_write": lambda: (write(os.O_RDWR), die()),
    "append": lambda: (write(os.O_WRONLY | os.O_APPEND), die()),
    "unwritten": lambda: (create(), die()),
    "ended_thread": lambda: (run_thread(write), start_idle_threads(), die()),
    "closed_duplicate": lambda: (os.close(os.dup(write())), die()),
    "after_fork": lambda: (write(), run_child(lambda: None), die()),
    "after_sync": write_after_sync,
    "mapping": store_in_mapping,
    "first_mapper": store_beside_later_mapper,
    "allocated": lambda: resize_after_kill(lambda file: os.posix_fallocate(file, 0, 8192)),
    "extended": lambda: resize_after_kill(lambda file: os.ftruncate(file, 8192)),
    "mapping_with_threads": lambda: (store_without_descriptor(), start_idle_threads(), die()),
    "mapping_only": lambda: (store_without_descriptor(), die()),
    "mapping_of_child": store_in_mapping_of_child,
    "synced": lambda: (os.fsync(write()), die()),
    "synced_before_fork": lambda: (os.fsync(write()), run_child(lambda: None), die()),
    "synchronous": lambda: (write(os.O_WRONLY | os.O_DSYNC), die()),
    "survivor": write_beside_survivor,
    "redirection": lambda: run_shell(
        '''{ sh -c 'echo data; kill -$KILL_SIGNAL $$'; :; } > "$0"; :'''),
    "empty_redirection": lambda: run_shell('''sh -c 'kill -$KILL_SIGNAL $$' > "$0"; :'''),
    "reopened": lambda: (run_child(lambda: (write(), die())), os.close(create())),
    "rewritten": lambda: (run_child(lambda: (write(), die())), os.close(write())),
}
COMPLETE = {
    "closed": lambda: (os.close(write()), die()),
    "unmapped": lambda: (store_without_descriptor()(), die()),
    "mapping_at_exit": lambda: (store_without_descriptor(), os._exit(1)),
    "mapping_at_exec": lambda: (store_without_descriptor(), os.execvp("true", ["true"])),
    "synced_mapping": kill_child_beside_synced_mapping,
    "killed_subprocess": kill_subprocess_beside_mapping,
    "synced_and_closed": sync_and_close,
    "synced_exit": lambda: (os.fsync(write()), os._exit(1)),
    "synced_killed_child": lambda: (os.fsync(write()), run_child(die)),
    "exit": lambda: (write(), sys.exit(1)),
    "immediate_exit": lambda: (write(), os._exit(1)),
    "threaded_exit": lambda: (write(), start_idle_threads(), run_thread(lambda: os._exit(0))),
    "exec": lambda: (write(), os.execvp("sh", ["sh", "-c", "kill -9 $$"])),
    "killed_child": write_beside_killed_child,
    "truncated": lambda: (run_child(lambda: (write(), die())), os.close(create(os.O_WRONLY
                                                                               | os.O_TRUNC))),
}
# These run only by name. With a `preexec_fn`, subprocess calls fork instead of vfork.
SEPARATE = {
    "second_mapping_of_child": lambda: store_in_mapping_of_child(is_mapped_by_parent=True),
    "vfork": lambda: kill_subprocess_beside_mapping(closes_descriptor=True),
    "fork": lambda: kill_subprocess_beside_mapping(closes_descriptor=True, preexec_fn=os.getpid),
    "reaped_fork": lambda: reap_subprocess_beside_mapping("sleep 2; ", os.getpid),
    "late_execve": lambda: reap_subprocess_beside_mapping(
        "", lambda: (os.closerange(3, 64), time.sleep(0.7))),
    "written_back": lambda: (store_without_descriptor(), subprocess.run(["cat", path]), die()),
    "killed_reader": kill_reader_beside_unsynced_stores,
    "mapping_after_execve": store_after_execve,
}
# Such a process is not known to have written, so only its crash marks the file.
is_crash = os.environ["KILL_SIGNAL"] == "9"
(PARTIAL if is_crash else SEPARATE)["inherited_mapping"] = store_in_inherited_mapping
(PARTIAL if is_crash else COMPLETE)["buffered"] = lambda: (os.close(write()), create(), die())
os.chdir(os.environ["MAYFLY_ROOT"])
if sys.argv[1] == "all":
    for directory, cases in [("partial", PARTIAL), ("complete", COMPLETE)]:
        os.makedirs(f"out/{directory}")
        for name in cases:
            subprocess.run([sys.executable, __file__, f"out/{directory}/{name}"], timeout=60)
            print(f"{directory}/{name}")
    sys.exit(int(sys.argv[2]))
path = os.path.abspath(sys.argv[1])
(PARTIAL | COMPLETE | SEPARATE)[os.path.basename(sys.argv[-1])]()
"""

# The writer is killed in its second generation. Its parent outlasts the pause that the drain needs.
SHARED_CHECKPOINT = """
import os, sys, time

if os.fork() == 0:
    os.makedirs(directory := os.environ["MAYFLY_ROOT"] + "/state", exist_ok=True)
    descriptor = os.open(directory + "/shared", os.O_RDWR | os.O_CREAT)
    os.pwrite(descriptor, b"1" * 2000, 0)
    os.fsync(descriptor)
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.01)
    os.pwrite(descriptor, b"2" * 1000, 0)
    os.kill(os.getpid(), 9)
os.wait()
time.sleep(1.5)
sys.exit(int(sys.argv[2]))
"""

# Its node dies after the steps in the placeholder, and COMMAND succeeds, as `srun` does then.
WRITER_ON_LOST_NODE = """
import ctypes, json, os, subprocess, sys, time

node = json.loads(subprocess.check_output([*sys.argv[1:], "--json"]))["nodes"][2]
os.mkdir(node["mount"] + "/out")
descriptor = os.open(path := node["mount"] + "/out/half", os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"x" * {size})
os.fstat(descriptor)
{steps}
os.kill(node["pid"], 9)
os._exit(0)
"""

# It makes a record durable whenever the archive has the last.
SYNCED_JOURNAL = """
import os, sys, time

os.makedirs(directory := os.environ["MAYFLY_ROOT"] + "/state", exist_ok=True)
os.chdir(directory)
is_synchronous = sys.argv[1] == "synchronous"
journal = os.open("journal", os.O_WRONLY | os.O_CREAT | os.O_DSYNC * is_synchronous)
for record in [b"1", b"2", b"3"]:
    os.pwrite(journal, record, 0)
    if not is_synchronous:
        os.fsync(os.open("journal", os.O_RDONLY))
    while not os.path.exists(sys.argv[2]) or open(sys.argv[2], "rb").read() != record:
        time.sleep(0.02)
"""

NEW_PID_NAMESPACE = ["unshare", "--pid", "--fork", "--kill-child"]
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="PID namespaces need root")
INTERFACES = pytest.mark.parametrize("options", [[], ["--no-preload"], ["--write-behind"]],
                                     ids=["preload", "fuse", "write_behind"])


def find_results(directory):
    return {str(path.relative_to(directory)) for path in directory.glob("[!.]*/*")}


def run_cases(store, tmp_path, options, number, command_code, expected_code):
    """Returns the result, all paths, and those whose writers got the signal `number`."""
    (tmp_path / "cases.py").write_text(CASES)
    result = store.run_job(2, *options, "--stage-out", "/out", tmp_path / "archive", "--report",
                           tmp_path / "report", "--", "env", f"KILL_SIGNAL={number.value}",
                           sys.executable, tmp_path / "cases.py", "all", command_code,
                           expected_code=expected_code)
    assert "Traceback" not in result.stderr
    paths = set(result.stdout.split())
    return result, paths, {path for path in paths if path.startswith("partial/")}


@INTERFACES
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_pattern_publishes_files_of_killed_writers(store, tmp_path, options, number):
    options = [*options, "--allow-unclosed", "/partial"]
    result, paths, killed_paths = run_cases(store, tmp_path, options, number, 0, 0)
    assert find_results(tmp_path / "archive") == paths
    report = read_report(tmp_path / "report")
    assert {path for path in paths if "warning" in report[path]} == killed_paths
    pattern = r'warning: ".*/archive/(.*)": the file may be incomplete'
    for output in [result.stderr, store.run_cli("verify", tmp_path / "report").stderr]:
        assert sorted(re.findall(pattern, output)) == sorted(killed_paths)


@INTERFACES
def test_only_the_pattern_lets_a_killed_writer_replace_a_result(store, tmp_path, options):
    allowed, others = ["HUP", "BUS"], ["TERM", "INT", "PIPE", "KILL", "SEGV", "ABRT", "USR1"]
    archive = tmp_path / "archive"
    archive.mkdir()
    for name in allowed + others:
        (archive / name).write_text("old\n")
    script = """cd $MAYFLY_ROOT; mkdir out; ulimit -c 0
                for name; do
                  env --default-signal sh -c 'exec > out/$0; echo half; kill -s $0 $$' $name
                done; true"""
    store.run_job(2, *options, "--stage-out", "/out", archive, "--allow-unclosed", "?U?", "--",
                  "sh", "-c", script, "sh", *allowed, *others, expected_code=123)
    assert {path.name: path.read_text() for path in archive.glob("[!.]*")} == (
        dict.fromkeys(allowed, "half\n") | dict.fromkeys(others, "old\n"))


def test_pattern_publishes_each_state_of_an_open_file(start_store, tmp_path):
    store = start_store(2)
    arguments = ["stage-out", "/", tmp_path / "archive", "--report", tmp_path / "report"]
    script = 'exec 3<> "$0"; while read line; do printf $line 1<> "$0"; echo; done'
    with subprocess.Popen(["sh", "-c", script, store.mounts[1] / "log"], bufsize=0,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        for contents in b"first", b"later":
            writer.stdin.write(contents + b"\n")
            writer.stdout.readline()
            store.run_cli(*arguments, "--allow-unclosed", "other", expected_code=1)
            store.run_cli(*arguments, "--allow-unclosed", "log")
            assert (tmp_path / "archive/log").read_bytes() == contents
            assert "may be incomplete" in read_report(tmp_path / "report")["log"]["warning"]


@INTERFACES
@pytest.mark.parametrize("number, command_code", [
    (signal.SIGKILL, 0), (signal.SIGKILL, 3), (signal.SIGTERM, 0), (signal.SIGTERM, 3)])
def test_only_files_of_killed_writers_are_partial(store, tmp_path, options, number, command_code):
    result, paths, partial_paths = run_cases(store, tmp_path, options, number, command_code, 123)
    assert "warning" not in result.stderr
    store.run_cli("verify", tmp_path / "report", expected_code=1)
    # A failed job keeps the precopy of a version that was closed before its writer's death.
    assert {path for path in find_results(tmp_path / "archive")
            if not path.endswith(".precopy")} == paths - partial_paths
    assert read_failures(tmp_path / "report").keys() == partial_paths
    (directory,) = (tmp_path / "archive/.mayfly-partial").iterdir()
    assert find_results(directory) == partial_paths
    assert (directory / "partial/write_only").read_bytes() == b"data"


def test_recovery_warns_about_a_file_that_a_later_writer_has_closed(store, tmp_path):
    archive = tmp_path / "archive"
    archive.mkdir()
    script = """cd $MAYFLY_ROOT; mkdir out; sh -c 'exec > out/slabs; printf ha; kill -9 $$'
                echo whole >> out/slabs; echo written; while kill -0 $PPID; do sleep 0.2; done"""
    job = store.spawn_cli("run", *store.get_options(2), "--no-preload", "--stage-out", "/out",
                          archive, "--allow-unclosed", "slabs", "--", "sh", "-c", script)
    assert job.stdout.readline() == "written\n"
    wait_until_saved(archive, {"slabs": b"hawhole\n"})
    kill_job(store, job)
    result = store.run_cli("recover", archive)
    assert (archive / "slabs").read_text() == "hawhole\n"
    assert 'slabs": the file may be incomplete: a writer died' in result.stderr


def run_writer_on_lost_node(store, tmp_path, options, size, steps, expected_code):
    return store.run_job(3, *options, "--stage-out", "/out", tmp_path / "archive", "--report",
                         tmp_path / "report", "--", sys.executable, "-c",
                         WRITER_ON_LOST_NODE.format(size=size, steps=steps),
                         BIN_DIRECTORY / "mayfly", "status", expected_code=expected_code)


RUN_CHILD = 'subprocess.run(["true"], close_fds=False)'


@INTERFACES
@pytest.mark.parametrize("size, steps", [
    (3000000, f"{RUN_CHILD}; time.sleep(2)"),
    (3000000, "os.fsync(descriptor); time.sleep(2)"),
    (100, "os.fsync(descriptor)"),
    (100, f"os.fsync(descriptor); {RUN_CHILD}"),
    (100, "os.close(os.dup(descriptor)); time.sleep(2)"),
    (100, ""),
    (100, "os.close(descriptor); os.write(os.open(node['mount'] + '/out/half', os.O_RDWR), b'y')"),
], ids=["child", "sync", "immediate", "sync_and_child", "duplicate", "unsynced", "overwrite"])
def test_open_file_of_a_lost_node_is_partial(store, tmp_path, options, size, steps):
    run_writer_on_lost_node(store, tmp_path, options, size, steps, 123)
    assert not (tmp_path / "archive/half").exists()
    (partial,) = tmp_path.glob("archive/.mayfly-partial/*/half")
    assert partial.stat().st_size == size


@pytest.mark.parametrize("steps", [
    "os.close(os.dup(descriptor))",
    "subprocess.Popen(['sleep', '1'], stdout=descriptor); os.close(descriptor)",
    "os.open(path, os.O_RDWR); os.close(descriptor); time.sleep(1)",
    "os.close(descriptor); os.open(path, os.O_RDWR)",
    "os.close(descriptor); descriptor = os.open(path, os.O_RDWR);"
    "ctypes.CDLL(None).mmap(None, 100, 3, 1, descriptor, None); os.close(descriptor)",
], ids=["duplicate", "child", "other_rank", "reopened", "mapping"])
def test_close_does_not_hide_a_reference_on_the_lost_node(store, tmp_path, steps):
    run_writer_on_lost_node(store, tmp_path, [], 100, steps, 123)
    assert not (tmp_path / "archive/half").exists()


@INTERFACES
def test_close_is_confirmed_despite_the_immediate_loss_of_its_node(store, tmp_path, options):
    run_writer_on_lost_node(store, tmp_path, options, 100, "os.close(descriptor)", 0)
    assert "warning" not in read_report(tmp_path / "report")["half"]


@pytest.mark.parametrize("steps", [
    "os.close(os.dup(descriptor)); os.close(descriptor)",
    "os.open(path, os.O_RDONLY); os.close(descriptor)",
    "os.close(descriptor); os.close(os.open(path, os.O_RDWR))",
    "os.close(descriptor); os.system(f'echo x >> {path}')",
], ids=["duplicate", "reader", "unmodified", "redirection"])
def test_last_close_is_confirmed(store, tmp_path, steps):
    run_writer_on_lost_node(store, tmp_path, [], 100, steps, 0)
    assert "warning" not in read_report(tmp_path / "report")["half"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="munmap waits for no RELEASE")
def test_unmapped_file_is_complete_despite_the_immediate_loss_of_its_node(store, tmp_path):
    """SIGSTOP extends the time between `munmap` and the daemon's handling of its RELEASE."""
    steps = ("os.close(descriptor); descriptor = os.open(path, os.O_RDWR);"
             "os.write(descriptor, b'y'); libc = ctypes.CDLL(None);"
             "libc.mmap.restype = ctypes.c_void_p;"
             "address = libc.mmap(None, 100, 3, 1, descriptor, None); os.close(descriptor);"
             "os.kill(node['pid'], 19); time.sleep(0.1); import pathlib\n"
             "paths = list(pathlib.Path('/proc/%d/task' % node['pid']).glob('*/status'))\n"
             "while not all('(stopped)' in path.read_text() for path in paths): time.sleep(0.01)\n"
             "libc.munmap(ctypes.c_void_p(address), 100)")
    run_writer_on_lost_node(store, tmp_path, [], 100, steps, 0)


def test_stage_out_fails_for_a_file_that_a_paused_node_has_open(start_store, tmp_path):
    store = start_store(3)
    (store.mounts[0] / "volume").write_bytes(b"1234")
    # The children of this process would wait for the paused mount to close such a descriptor.
    script = 'exec 3<> "$0"; echo; read line; printf 56 >&3'
    with subprocess.Popen(["sh", "-c", script, store.mounts[2] / "volume"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        writer.stdout.readline()
        store.run_cli("stage-out", "/", tmp_path / "archive", expected_code=1)
        store.pause_node(2)
        try:
            store.run_cli("stage-out", "/", tmp_path / "archive", expected_code=1)
        finally:
            store.resume_node(2)
        store.wait_until_protected(3)
    store.run_cli("stage-out", "/", tmp_path / "archive")
    assert (tmp_path / "archive/volume").read_bytes() == b"5634"


@INTERFACES
def test_close_after_a_sync_survives_the_immediate_loss_of_its_node(store, tmp_path, options):
    run_writer_on_lost_node(store, tmp_path, options, 100,
                            "os.fsync(descriptor); os.close(descriptor)", 0)
    assert (tmp_path / "archive/half").stat().st_size == 100
    assert read_report(tmp_path / "report")["half"]["status"] == "ok"


@requires_root
@INTERFACES
def test_killed_writer_in_a_container_is_detected(store, tmp_path, options):
    # The first process of a PID namespace ignores its own SIGKILL.
    script = """cd $MAYFLY_ROOT; mkdir out; echo whole > out/whole
                sh -c 'exec > out/half; echo half; kill -9 $$'; exit 3"""
    store.run_job(2, *options, "--stage-out", "/out", tmp_path / "archive", "--",
                  *NEW_PID_NAMESPACE, "sh", "-c", script, expected_code=123)
    assert [path.name for path in tmp_path.glob("archive/[!.]*")] == ["whole"]


@requires_root
def test_process_outside_the_pid_namespace_of_the_daemon_can_write(store, tmp_path):
    script = 'cd $MAYFLY_ROOT; echo data > file; pwd; until [ -e "$0" ]; do sleep 0.05; done'
    job = store.spawn_cli("run", *store.get_options(2), "--stage-out", "/", tmp_path / "archive",
                          "--", "sh", "-c", script, tmp_path / "done",
                          command_prefix=[*NEW_PID_NAMESPACE, "--mount-proc"])
    root = Path(f"/proc/{job.pid}/root{job.stdout.readline().strip()}")
    for name in ["file", "new"]:
        (root / name).write_text("other")
    (tmp_path / "done").touch()
    wait_for_exit(job)
    assert {path.name: path.read_text() for path in tmp_path.glob("archive/[!.]*")} == {
        "file": "other", "new": "other"}


@INTERFACES
@pytest.mark.parametrize("command_code", [0, 3])
def test_torn_shared_checkpoint_is_not_restored(store, tmp_path, options, command_code):
    archive = tmp_path / "archive"
    result = store.run_job(2, *options, "--checkpoint", "/state", archive, "--", sys.executable,
                           "-c", SHARED_CHECKPOINT, archive / "shared", command_code,
                           expected_code=None)
    assert result.returncode == 123 and 'not closed or synced: "shared"' in result.stderr
    if command_code == 0:
        store.run_job(2, "--checkpoint", "/state", archive, "--", "true", expected_code=122)
        store.run_cli("recover", "--commit", "last-clean", archive)
    assert (archive / "shared").read_bytes() == b"1" * 2000
    (partial,) = archive.glob(".mayfly-partial/*/shared")
    assert partial.read_bytes() == b"2" * 1000 + b"1" * 1000


@pytest.mark.parametrize("method", ["synchronous", "other_descriptor"])
def test_open_journal_is_committed_after_each_sync(store, tmp_path, method):
    journal = tmp_path / "archive/journal"
    store.run_job(2, "--checkpoint", "/state", journal.parent, "--", sys.executable, "-c",
                  SYNCED_JOURNAL, method, journal)


def check_partial_result(result):
    """Raises an `AssertionError`, which an expected failure excuses, only for exit code 0."""
    if result.returncode not in (0, 123):
        raise RuntimeError(f"unexpected exit code {result.returncode}: {result.stderr}")
    assert result.returncode == 123


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the death of a process that feeds the writer through a pipe is not seen")
def test_file_whose_feeder_was_killed_is_partial(store, tmp_path):
    script = "cd $MAYFLY_ROOT; mkdir out; sh -c 'echo half; kill -9 $$' | cat > out/half"
    check_partial_result(store.run_job(2, "--stage-out", "/out", tmp_path / "archive", "--", "sh",
                                       "-c", script, expected_code=None))


def is_case_partial(store, tmp_path, name, number, *options):
    """COMMAND fails, so that a terminated writer also makes its file partial."""
    (tmp_path / "cases.py").write_text(CASES)
    result = store.run_job(2, *options, "--stage-out", "/", tmp_path / "archive", "--", "env",
                           f"KILL_SIGNAL={number.value}", "sh", "-c", '"$@" && exit 3', "sh",
                           sys.executable, tmp_path / "cases.py", name, expected_code=None)
    if result.returncode not in (3, 123) or "Traceback" in result.stderr:
        raise RuntimeError(f"unexpected exit code {result.returncode}: {result.stderr}")
    return result.returncode == 123


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a child with its parent's mapping cannot be told from an idle one")
@pytest.mark.parametrize("name, number, options", [
    ("inherited_mapping", signal.SIGTERM, []),
    ("second_mapping_of_child", signal.SIGKILL, ["--no-preload"])])
def test_killed_child_of_a_mapper_is_detected(store, tmp_path, name, number, options):
    assert is_case_partial(store, tmp_path, name, number, *options)


@pytest.mark.skipif(KERNEL_VERSION < (6, 15), reason="a pidfd lacks the exit status")
def test_killed_child_whose_library_reports_its_mapping_is_detected(store, tmp_path):
    assert is_case_partial(store, tmp_path, "second_mapping_of_child", signal.SIGKILL)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_killed_reader_of_a_mapping_marks_nothing(store, tmp_path, number):
    assert not is_case_partial(store, tmp_path, "killed_reader", number)


def test_killed_mapper_whose_pages_were_written_back_is_detected(store, tmp_path):
    assert is_case_partial(store, tmp_path, "written_back", signal.SIGKILL)


@pytest.mark.parametrize("name", ["vfork", "fork", "reaped_fork", pytest.param(
    "late_execve", marks=pytest.mark.xfail(
        strict=False, raises=AssertionError, reason="/proc shows no execve of a reaped child"))])
def test_killed_subprocess_of_a_mapper_marks_nothing(store, tmp_path, name):
    assert not is_case_partial(store, tmp_path, name, signal.SIGKILL)


@pytest.mark.skipif(KERNEL_VERSION < (6, 15), reason="a pidfd lacks the exit status")
def test_killed_subprocess_with_its_own_mapping_is_detected(store, tmp_path):
    assert is_case_partial(store, tmp_path, "mapping_after_execve", signal.SIGKILL)


@requires_root
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a death outside the daemon's PID namespace counts as a close")
def test_killed_writer_outside_the_pid_namespace_is_detected(store, tmp_path):
    script = 'cd $MAYFLY_ROOT; pwd; until [ -e "$0" ]; do sleep 0.05; done'
    job = store.spawn_cli("run", *store.get_options(2), "--stage-out", "/", tmp_path / "archive",
                          "--", "sh", "-c", script, tmp_path / "done",
                          command_prefix=[*NEW_PID_NAMESPACE, "--mount-proc"])
    path = f"/proc/{job.pid}/root{job.stdout.readline().strip()}/half"
    subprocess.run(["sh", "-c", 'exec > "$0"; echo half; kill -9 $$', path], timeout=60)
    (tmp_path / "done").touch()
    check_partial_result(wait_for_exit(job, expected_code=None))


SEPARATE_WRITER = """
import ctypes, os, signal, sys

path = os.environ["MAYFLY_ROOT"] + "/half"
with open(path, "wb") as file:
    file.truncate(4)
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
if sys.argv[1] == "mapping":
    with open(path, "r+b") as file:
        address = libc.mmap(None, 4, 3, 1, file.fileno(), None)
if os.fork() == 0:
    if sys.argv[1] == "mapping":
        ctypes.memmove(address, b"xx", 2)
        os.kill(os.getpid(), signal.SIGKILL)
    file = open(path, "r+b")
    file.write(b"xx")
    os.kill(os.getpid(), signal.SIGTERM)
os.wait()
sys.exit(3)
"""


@pytest.mark.parametrize("kind", ["mapping", "buffer"])
def test_unseen_writer_is_detected(request, store, tmp_path, kind):
    result = store.run_job(2, "--stage-out", "/", tmp_path / "archive", "--", sys.executable, "-c",
                           SEPARATE_WRITER, kind, expected_code=None)
    assert result.returncode in (3, 123) and "Traceback" not in result.stderr
    request.applymarker(pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="no request shows that the process has written"))
    assert result.returncode == 123


def test_new_file_whose_writer_dies_after_the_marker_stops_the_restart(store, tmp_path):
    archive = tmp_path / "archive"
    script = """cd "$MAYFLY_ROOT"; mkdir -p state; cd state; echo whole > model
                sh -c 'exec > optimizer; echo half; sh -c "echo > DONE"; sleep 1; kill -9 $$'
                sleep 3; exit 1"""
    result = store.run_job(2, "--checkpoint", "/state", archive, "--checkpoint-marker", "DONE",
                           "--", "sh", "-c", script, expected_code=None)
    assert result.returncode in (1, 123)
    assert (archive / "model").read_text() == "whole\n"
    result = store.run_job(2, "--checkpoint", "/state", archive, "--", "true", expected_code=122)
    assert 'not closed or synced: "optimizer"' in result.stderr


# Each writeback races with the exit of the reader, which still has the inherited descriptor.
TERMINATED_READERS = """
import mmap, os, signal, time

for index in range(20):
    descriptor = os.open(f"{os.environ['MAYFLY_ROOT']}/{index}", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 65536)
    ready_reader, ready_writer = os.pipe()
    if (reader := os.fork()) == 0:
        mapping = mmap.mmap(descriptor, 0)
        os.write(ready_writer, mapping[:1])
        time.sleep(600)
    os.read(ready_reader, 1)
    with mmap.mmap(descriptor, 0) as mapping:
        os.kill(reader, signal.SIGTERM)
        for value in range(1, 30):
            mapping[:] = bytes([value]) * len(mapping)
            mapping.flush()
    os.waitpid(reader, 0)
    os.fsync(descriptor)
    os.close(descriptor)
"""


def test_writeback_during_the_exit_of_a_terminated_reader_marks_nothing(store, tmp_path):
    store.run_job(2, "--stage-out", "/", tmp_path / "archive", "--", sys.executable, "-c",
                  TERMINATED_READERS)
    assert all((tmp_path / "archive" / str(index)).read_bytes() == bytes([29]) * 65536
               for index in range(20))
