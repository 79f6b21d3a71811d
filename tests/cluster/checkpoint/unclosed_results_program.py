"""Usage: unclosed_results_program.py ARCHIVE STEP ENDING

Runs the function STEP in the results directory, and commits. Unless ENDING is a number, it then
prints a line and sleeps."""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ARCHIVE, ROOT = Path(sys.argv[1]), Path(os.environ["MAYFLY_ROOT"])
TABLE = Path("table")
RANK_COUNT = 100
DEEP_DIRECTORY = Path(*["d" * 200] * 15)  # The paths of all ranks exceed one message.


def get_rank_path(rank):
    DEEP_DIRECTORY.mkdir(parents=True, exist_ok=True)
    return DEEP_DIRECTORY / str(rank) / TABLE


def write_to_descriptor(path, flags, data):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    os.write(descriptor, data)
    return descriptor


def write_outside_results(text):
    """No pass can save this version before the caller renames the file."""
    path = ROOT / "scratch"
    path.write_text(text)
    return path


def run_and_crash(function):
    if os.fork() == 0:
        function()
        os.kill(os.getpid(), signal.SIGKILL)
    os.wait()


def commit_checkpoint():
    text, archived_marker = os.urandom(8).hex(), ARCHIVE / "state/DONE"
    (ROOT / "state/DONE").write_text(text)
    while not archived_marker.exists() or archived_marker.read_text() != text:
        time.sleep(0.05)


def do_nothing():
    pass


def write():
    TABLE.write_text("first second")


def sync():
    os.fsync(write_to_descriptor(TABLE, os.O_TRUNC, b"first second"))


def write_without_sync():
    write_to_descriptor(TABLE, os.O_TRUNC, b"first second")


def write_after_sync():
    descriptor = write_to_descriptor(TABLE, os.O_TRUNC, b"first")
    os.fsync(descriptor)
    os.write(descriptor, b" second")


def sync_an_append():
    TABLE.write_text("first")
    os.fsync(write_to_descriptor(TABLE, os.O_APPEND, b" second"))


def leave_to_idle_child():
    descriptor = write_to_descriptor(TABLE, os.O_TRUNC, b"first second")
    subprocess.Popen(["sleep", "300"], pass_fds=[descriptor])
    os.close(descriptor)


def reopen_and_crash():
    path = write_outside_results("first second")
    run_and_crash(lambda: os.open(path, os.O_RDWR))
    path.rename(TABLE)


def append_through_duplicate():
    path = write_outside_results("first")
    os.close(os.dup(write_to_descriptor(path, os.O_APPEND, b" second")))
    path.rename(TABLE)


def supersede_crashed_writer():
    run_and_crash(lambda: write_to_descriptor(TABLE, os.O_TRUNC, b"first"))
    os.close(write_to_descriptor(TABLE, os.O_APPEND, b" second"))


def crash_and_remove_after_commit():
    run_and_crash(sync)
    commit_checkpoint()
    TABLE.unlink()
    while not any(path.stat().st_size for path in ARCHIVE.glob("**/retained-*")):
        time.sleep(0.05)
    print("ready", flush=True)
    time.sleep(300)


def sync_without_a_commit():
    sync()
    print("ready", flush=True)
    time.sleep(300)


def append_without_sync():
    TABLE.write_text("first")
    write_to_descriptor(TABLE, os.O_APPEND, b" second")


def overwrite_after_commit():
    write()
    commit_checkpoint()
    for path in TABLE, Path(f"lock-{os.getpid()}"):
        os.fsync(write_to_descriptor(path, 0, b"torn"))
    print("ready", flush=True)
    time.sleep(300)


def rename_after_commit():
    os.fsync(write_to_descriptor("temporary", os.O_TRUNC, b"first second"))
    commit_checkpoint()
    os.rename("temporary", TABLE)
    print("ready", flush=True)
    time.sleep(300)


def append_after_sync():
    TABLE.write_text("first")
    descriptor = write_to_descriptor(TABLE, os.O_APPEND, b" sec")
    os.fsync(descriptor)
    os.write(descriptor, b"ond")


def write_second_half():
    descriptor = os.open(TABLE, os.O_WRONLY | os.O_CREAT)
    os.pwrite(descriptor, b"third", len("first second"))
    os.close(descriptor)


def touch_and_overwrite_all():
    TABLE.touch()
    overwrite_all()


def reopen_at_two_commits():
    sync()
    commit_checkpoint()
    os.closerange(3, 64)
    commit_checkpoint()
    descriptor = write_to_descriptor(TABLE, 0, b"torn")
    commit_checkpoint()
    os.fsync(descriptor)
    print("ready", flush=True)
    time.sleep(300)


def sync_in_rank_directories():
    for rank in range(RANK_COUNT):
        get_rank_path(rank).parent.mkdir()
        os.fsync(write_to_descriptor(get_rank_path(rank), os.O_TRUNC, b"half"))


def write_in_rank_directories():
    for rank in reversed(range(RANK_COUNT)):
        get_rank_path(rank).parent.mkdir()
        get_rank_path(rank).write_text("whole")
        get_rank_path(rank).rename(f"final{rank}")


def write_and_rename():
    TABLE.write_text("again")
    TABLE.rename("final")


def write_with_old_mtime():
    TABLE.write_text("again")
    os.utime(TABLE, (1, 1))


def write_in_subdirectory():
    os.mkdir("other")
    Path("other", TABLE).write_text("other")


def append():
    os.close(write_to_descriptor(TABLE, os.O_APPEND, b"third"))


def create_and_append():
    """An exclusive create does not restore the earlier result."""
    os.close(write_to_descriptor(TABLE, os.O_EXCL | os.O_APPEND, b"third"))


def overwrite_start():
    os.close(write_to_descriptor(TABLE, 0, b"F"))


def overwrite_all():
    os.close(write_to_descriptor(TABLE, 0, b"FIRST SECOND"))


def replace_by_temporary_file():
    with tempfile.NamedTemporaryFile("w", dir=".", delete=False) as file:
        file.write("FIRST SECOND")
    os.rename(file.name, TABLE)


def add_dataset():
    import h5py
    with h5py.File(TABLE, "a") as file:
        file[os.urandom(8).hex()] = [1]


def create_for_update():
    with open(TABLE, "x+") as file:
        file.write("new")


def replace_hdf5_file():
    import h5py
    with h5py.File(TABLE, "w") as file:
        file["new"] = [1]


def replace_by_copy():
    subprocess.run(["cp", write_outside_results("copy"), TABLE], check=True)


def probe_write_and_rename():
    TABLE.exists()
    write_and_rename()


if __name__ == "__main__":
    for name in "state", "results":
        (ROOT / name).mkdir(exist_ok=True)
    os.chdir(ROOT / "results")
    globals()[sys.argv[2]]()
    commit_checkpoint()
    if not sys.argv[3].isdigit():
        print("ready", flush=True)
        time.sleep(300)
