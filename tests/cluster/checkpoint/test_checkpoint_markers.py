"""Real programs' ways of completing a declared marker, through the mounts."""

import sys

import pytest

# Each command completes the marker DONE for the generation in $1, in the directory `state`.
MARKER_COMMANDS = {
    "redirection": "echo $1 > state/DONE",
    "empty": ": > state/DONE",
    "read_only": "rm -f state/DONE; flock state/DONE true",
    "touch": "touch state/DONE",
    "rename": "echo $1 > state/next; mv state/next state/DONE",
    "symlink": "ln -sf part$1 state/DONE",
    "hard_link": "echo $1 > marker$1; ln -f marker$1 state/DONE",
    "directory": "mkdir next; touch next/DONE; mv next state/step$1",
}
# The fourth generation begins at once, and stays incomplete.
SCRIPT = """
cd $MAYFLY_ROOT; mkdir state; other=${{MAYFLY_MOUNTS##*:}}
save() {{ echo $1 > $other/state/part0; echo $1 > state/part1; {}; }}
save 1; save 2; save 3; echo 4 > $other/state/part0; exit 1
"""


@pytest.mark.sanitizer
@pytest.mark.parametrize("method", MARKER_COMMANDS)
def test_failed_job_commits_the_state_at_its_last_marker(store, tmp_path, method):
    archive = tmp_path / "archive"
    store.run_job(2, "--checkpoint", "/state", archive, "--checkpoint-marker", "DONE",
                  "--no-preload", "--", "bash", "-ec", SCRIPT.format(MARKER_COMMANDS[method]),
                  expected_code=123)
    assert [(archive / name).read_text() for name in ["part0", "part1"]] == ["3\n", "3\n"]


# A process on another node begins the second generation as soon as it finds the marker.
POLLING_SCRIPT = """
cd $MAYFLY_ROOT; mkdir state; other=${{MAYFLY_MOUNTS##*:}}/state
save() {{ {}; }}
echo 1 > state/part1
(until [[ -e $other/DONE || -e $other/step1 ]]; do :; done; echo 2 > $other/part1) &
save 1; wait; exit 1
"""


@pytest.mark.parametrize("method", ["read_only", "rename", "symlink", "hard_link", "directory"])
def test_process_that_polls_the_marker_does_not_overtake_its_cut(store, tmp_path, method):
    # A round that fails on an overloaded host skips the generation, without an archived part.
    for attempt_index in range(5):
        archive = tmp_path / f"archive{attempt_index}"
        store.run_job(2, "--checkpoint", "/state", archive, "--checkpoint-marker", "DONE",
                      "--no-preload", "--", "bash", "-ec",
                      POLLING_SCRIPT.format(MARKER_COMMANDS[method]), expected_code=123)
        if (archive / "part1").exists():
            break
    assert (archive / "part1").read_text() == "1\n"


# Each worker overwrites its part in place and then its own marker, and never waits for another.
INDEPENDENT_WORKERS = """
import itertools, os, pathlib, signal, sys, threading, time
mounts = os.environ["MAYFLY_MOUNTS"].split(":")
os.mkdir(f"{mounts[0]}/state")
def run_worker(rank):
    state = pathlib.Path(mounts[rank % len(mounts)], "state")
    for step in itertools.count():
        descriptor = os.open(state / f"part{rank}", os.O_WRONLY | os.O_CREAT)
        for _ in range(4):
            os.write(descriptor, b"%8d" % step * 1000)
        os.close(descriptor)
        (state / f"DONE{rank}").write_text(str(step))
for rank in range(6):
    threading.Thread(target=run_worker, args=(rank,)).start()
marker = pathlib.Path(sys.argv[1], "DONE0")
while not marker.exists() or int(marker.read_text() or 0) < 20:
    time.sleep(0.05)
os.kill(os.getpid(), signal.SIGKILL)
"""


def test_independent_workers_have_whole_parts_or_an_unclean_commit(store, tmp_path):
    archive = tmp_path / "archive"
    store.run_job(3, "--checkpoint", "/state", archive, "--checkpoint-marker", "DONE*", "--",
                  sys.executable, "-c", INDEPENDENT_WORKERS, archive, expected_code=None)
    last_step = (archive / "DONE0").read_text()
    warning = store.run_cli("recover", archive).stderr
    if not last_step:
        # Another worker's marker has declared an instant between the truncate and the write.
        assert '"DONE0"' in warning
        [next_step] = set((archive / "part0").read_text().split())
        last_step = int(next_step) - 1
    assert int(last_step) >= 20
    for rank in range(6):
        if f'"part{rank}"' in warning or f'"DONE{rank}"' in warning:
            continue
        [step] = set((archive / f"part{rank}").read_text().split())
        assert int(step) - int((archive / f"DONE{rank}").read_text()) in (0, 1)
    store.run_job(2, "--checkpoint", "/state", archive, "--", "true",
                  expected_code=122 if "not closed or synced" in warning else 0)
