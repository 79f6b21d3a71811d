"""The kernel closes the files of a process that dies from a signal. They must not count as
complete, and the files of processes that end in any other way must."""

import re
import sys

import pytest

from support.staging import read_failures, read_report
from support.system import BIN_DIRECTORY

# Each case runs in a process of its own, and writes the result that has its name.
CASES = """
import mmap, os, signal, subprocess, sys, threading, time

def create(flags=os.O_WRONLY):
    return os.open(path, flags | os.O_CREAT)

def write(flags=os.O_WRONLY):
    descriptor = create(flags)
    os.pwrite(descriptor, b"data", 0)
    return descriptor

def die(number=signal.SIGKILL):
    os.kill(os.getpid(), number)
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

PARTIAL = {
    "sigkill": lambda: (write(), die()),
    "sigterm": lambda: (write(os.O_RDWR), die(signal.SIGTERM)),
    "append": lambda: (write(os.O_WRONLY | os.O_APPEND), die()),
    "unwritten": lambda: (create(), die()),
    "ended_thread": lambda: (run_thread(write), start_idle_threads(), die()),
    "closed_duplicate": lambda: (os.close(os.dup(write())), die()),
    "after_fork": lambda: (write(), run_child(lambda: None), die()),
    "after_sync": write_after_sync,
    "mapping": store_in_mapping,
    "survivor": write_beside_survivor,
    "redirection": lambda: run_shell('''{ sh -c 'echo data; kill -9 $$'; :; } > "$0"; :'''),
    "empty_redirection": lambda: run_shell('''sh -c 'kill -9 $$' > "$0"; :'''),
    "reopened": lambda: (run_child(lambda: (write(), die())), os.close(create())),
}
COMPLETE = {
    "closed": lambda: (os.close(write()), die()),
    "synced": lambda: (os.fsync(write()), die()),
    "synced_and_closed": sync_and_close,
    "synced_exit": lambda: (os.fsync(write()), os._exit(1)),
    "synced_killed_child": lambda: (os.fsync(write()), run_child(die)),
    "synchronous": lambda: (write(os.O_WRONLY | os.O_DSYNC), die()),
    "exit": lambda: (write(), sys.exit(1)),
    "immediate_exit": lambda: (write(), os._exit(1)),
    "threaded_exit": lambda: (write(), start_idle_threads(), run_thread(lambda: os._exit(0))),
    "exec": lambda: (write(), os.execvp("sh", ["sh", "-c", "kill -9 $$"])),
    "killed_child": write_beside_killed_child,
    "rewritten": lambda: (run_child(lambda: (write(), die())), os.close(write())),
    "truncated": lambda: (run_child(lambda: (write(), die())), os.close(create(os.O_WRONLY
                                                                               | os.O_TRUNC))),
}
os.chdir(os.environ["MAYFLY_ROOT"])
if sys.argv[1] == "all":
    for directory, cases in [("partial", PARTIAL), ("complete", COMPLETE)]:
        os.makedirs(f"out/{directory}")
        for name in cases:
            subprocess.run([sys.executable, __file__, f"out/{directory}/{name}"], timeout=60)
            print(f"{directory}/{name}")
    sys.exit(int(sys.argv[2]))
path = os.path.abspath(sys.argv[1])
(PARTIAL | COMPLETE)[os.path.basename(path)]()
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

# Its node dies while it has the result open, and COMMAND succeeds, as `srun` does then. The
# placeholder is its last step.
WRITER_ON_LOST_NODE = """
import json, os, subprocess, sys, time

node = json.loads(subprocess.check_output([*sys.argv[1:], "--json"]))["nodes"][2]
os.mkdir(node["mount"] + "/out")
descriptor = os.open(node["mount"] + "/out/half", os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"x" * 3000000)
os.fstat(descriptor)
{}
time.sleep(2)
os.kill(node["pid"], 9)
os._exit(0)
"""

KILLED_AFTER_SYNC = {"complete/synced", "complete/synchronous"}
INTERFACES = pytest.mark.parametrize("options", [[], ["--no-preload"], ["--write-behind"]],
                                     ids=["preload", "fuse", "write_behind"])


def run_cases(store, tmp_path, options, command_code, expected_code):
    """Returns the job's result, and the paths of all its files."""
    (tmp_path / "cases.py").write_text(CASES)
    result = store.run_job(2, *options, "--stage-out", "/out", tmp_path / "archive", "--report",
                           tmp_path / "report", "--", sys.executable, tmp_path / "cases.py", "all",
                           command_code, expected_code=expected_code)
    assert "Traceback" not in result.stderr
    return result, set(result.stdout.split())


def assert_warnings(result, tmp_path, expected_paths):
    """Asserts that the report and the stderr of `result` warn about exactly `expected_paths`."""
    lines = read_report(tmp_path / "report")
    assert {path for path, line in lines.items() if "warning" in line} == expected_paths
    pattern = r'warning: ".*/archive/(.*)": the file may be incomplete'
    assert sorted(re.findall(pattern, result.stderr)) == sorted(expected_paths)


def find_results(directory):
    return {str(path.relative_to(directory)) for path in directory.glob("[!.]*/*")}


@INTERFACES
def test_failed_job_saves_only_files_of_killed_writers_as_partial(store, tmp_path, options):
    result, paths = run_cases(store, tmp_path, options, 3, None)
    assert_warnings(result, tmp_path, KILLED_AFTER_SYNC)
    partial_paths = {path for path in paths if path.startswith("partial/")}
    assert find_results(tmp_path / "archive") == paths - partial_paths
    assert read_failures(tmp_path / "report").keys() == partial_paths
    (directory,) = (tmp_path / "archive/.mayfly-partial").iterdir()
    assert find_results(directory) == partial_paths
    assert (directory / "partial/sigkill").read_bytes() == b"data"


@INTERFACES
def test_successful_job_stages_out_files_of_killed_writers(store, tmp_path, options):
    result, paths = run_cases(store, tmp_path, options, 0, 0)
    assert paths == find_results(tmp_path / "archive")
    partial_paths = {path for path in paths if path.startswith("partial/")}
    assert_warnings(result, tmp_path, partial_paths | KILLED_AFTER_SYNC)
    store.run_cli("verify", tmp_path / "report")


@INTERFACES
def test_close_by_a_child_does_not_hide_the_loss_of_the_writer(store, tmp_path, options):
    script = WRITER_ON_LOST_NODE.format('subprocess.run(["true"], close_fds=False)')
    store.run_job(3, *options, "--stage-out", "/out", tmp_path / "archive", "--", sys.executable,
                  "-c", script, BIN_DIRECTORY / "mayfly", "status", expected_code=123)
    assert not (tmp_path / "archive/half").exists()
    (partial,) = tmp_path.glob("archive/.mayfly-partial/*/half")
    assert partial.stat().st_size == 3000000


@INTERFACES
def test_synced_file_of_a_lost_node_is_published_with_a_warning(store, tmp_path, options):
    result = store.run_job(3, *options, "--stage-out", "/out", tmp_path / "archive", "--report",
                           tmp_path / "report", "--", sys.executable, "-c",
                           WRITER_ON_LOST_NODE.format("os.fsync(descriptor)"),
                           BIN_DIRECTORY / "mayfly", "status")
    assert (tmp_path / "archive/half").stat().st_size == 3000000
    assert_warnings(result, tmp_path, {"half"})
    assert_warnings(store.run_cli("verify", tmp_path / "report"), tmp_path, {"half"})


@INTERFACES
@pytest.mark.parametrize("command_code", [0, 3])
def test_torn_shared_checkpoint_is_not_committed(store, tmp_path, options, command_code):
    archive = tmp_path / "archive"
    result = store.run_job(2, *options, "--checkpoint", "/state", archive, "--", sys.executable,
                           "-c", SHARED_CHECKPOINT, archive / "shared", command_code,
                           expected_code=None)
    assert result.returncode != 0 and 'the writer of "shared" died' in result.stderr
    assert (archive / "shared").read_bytes() == b"1" * 2000
    (partial,) = archive.glob(".mayfly-partial/*/shared")
    assert partial.read_bytes() == b"2" * 1000 + b"1" * 1000
