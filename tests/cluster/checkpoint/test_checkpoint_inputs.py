"""A stage-in of a directory that encloses a checkpoint's does not change what a commit has."""

import subprocess

import pytest

from support.precopies import write_contents


@pytest.fixture
def run_attempt(store, tmp_path):
    """Returns a function that runs `script` in the checkpoint, and returns its words of output."""
    def run_job(script, *options, exit_code=0):
        return store.run_job(
            2, "--stage-in", tmp_path / "input", "/work",
            "--checkpoint", "/work/state", tmp_path / "saved", "--checkpoint-marker", "DONE",
            *options, "--", "sh", "-ec", f"cd $MAYFLY_ROOT/work/state; {script}",
            expected_code=exit_code).stdout.split()
    return run_job


LIST_ENTRIES = "find * | LC_ALL=C sort"


@pytest.mark.parametrize("is_in_place", [False, True])
def test_restart_has_the_commit_and_only_the_added_input(run_attempt, tmp_path, is_in_place):
    state = tmp_path / "input/state"
    write_contents(state, {"queue/1": b"1", "queue/2": b"2", "old/1": b"1"})
    options = ["--stage-out", "/work", tmp_path / ("input" if is_in_place else "results")]
    run_attempt(f"""rm -r old; mv queue/1 finished; echo 1 > DONE
                    until test -e {tmp_path}/saved/DONE; do sleep 0.05; done
                    mkdir -p next/empty; echo uncommitted > next/part; exit 1""",
                *options, exit_code=123)
    commit = ["DONE", "finished", "queue", "queue/2"]
    assert run_attempt(f"{LIST_ENTRIES}; exit 1", *options, exit_code=1) == commit
    write_contents(state, {"queue/3": b"3", "zone/a/1": b"1"})
    for _ in range(2):
        assert run_attempt(LIST_ENTRIES, *options) == [*commit, "queue/3", "zone", "zone/a",
                                                       "zone/a/1"]


def test_input_from_another_directory_is_staged_in_completely(run_attempt, tmp_path):
    write_contents(tmp_path, {"first/state/1": b"1", "second/state/1": b"2", "second/state/2": b""})
    (tmp_path / "input").symlink_to("first")
    run_attempt("rm 1; echo 1 > DONE")
    (tmp_path / "input").unlink()
    (tmp_path / "input").symlink_to("second")
    assert run_attempt(LIST_ENTRIES) == ["1", "2", "DONE"]


@pytest.mark.parametrize("change", ["", "input/state/current/a.tmp", "manifest"])
def test_commit_replaces_input_of_another_type(run_attempt, tmp_path, change):
    write_contents(tmp_path / "input/state", {"current/part": b"0", "file": b"0", "old/part": b"0"})
    run_attempt("""rm -r current file old; mkdir file; echo 1 > file/part; ln -s file current
                   echo 1 > DONE""", "--exclude", "*.tmp")
    if change == "manifest":
        control_directory = tmp_path / "saved/.mayfly-checkpoint"
        for path in control_directory / "manifest.jsonl", *control_directory.glob("input-paths-*"):
            path.unlink()
    elif change:
        write_contents(tmp_path, {change: b""})
    words = run_attempt("cat current/part; ls", "--exclude", "*.tmp")
    assert words[:4] == ["1", "DONE", "current", "file"]
    assert change or "old" not in words


def test_job_whose_committed_files_are_gone_gets_all_input(run_attempt, tmp_path):
    write_contents(tmp_path / "input/state", {"queue/1": b"1"})
    run_attempt("echo 1 > DONE")
    for path in "DONE", "queue/1":
        (tmp_path / "saved" / path).unlink()
    assert run_attempt(LIST_ENTRIES) == ["queue", "queue/1"]


@pytest.mark.parametrize("removed_count, exit_code", [(1, 0), (150, 122)])
def test_many_added_inputs_restore_no_removed_file(run_attempt, tmp_path, removed_count, exit_code):
    state = tmp_path / "input/state"
    write_contents(state, {f"old{index:0240}": b"" for index in range(removed_count)})
    write_contents(state, {"changed": b"input", "directory/old": b""})
    run_attempt("rm -r old* directory; echo committed > changed; echo 1 > DONE")
    added = {f"new{index:0240}": b"" for index in range(150)}
    write_contents(state, added)
    expected = [] if exit_code else ["committed", "DONE", "changed", *added]
    assert run_attempt(f"cat changed; {LIST_ENTRIES}", exit_code=exit_code) == expected


def test_removed_input_stays_away_if_the_launching_host_lacks_its_mount(start_slurm):
    slurm = start_slurm(2)
    shared = slurm.shared_directory
    write_contents(shared, {"export/state/queue/1": b"1", "export/state/queue/2": b"2"})
    (shared / "input").mkdir()
    for host in slurm.hosts.values():
        subprocess.run([*host.get_command_prefix(shared), "mount", "--bind", "export", "input"],
                       check=True)

    def run_script(store_path, script):
        return slurm.run_as_user(
            "salloc", "--quiet", "--nodes=2", "mayfly", "run", "--interface", "eth0", "--memory",
            "128M", "--disk", "0", "--stage-in", "input", "/", "--checkpoint", store_path,
            f"saved-{store_path[1:]}", "--", "srun", "--ntasks=1", "--nodes=1", "sh", "-ec",
            f"cd $MAYFLY_ROOT; {script}").stdout.split()

    run_script("/state", "rm state/queue/1")
    write_contents(shared, {"export/state/queue/3": b"3"})
    assert run_script("/state", "ls state/queue") == ["2", "3"]
    assert run_script("/other", "mkdir other; ls state/queue") == ["1", "2", "3"]


@pytest.mark.parametrize("is_in_place", [False, True])
def test_restart_without_a_manifest_refuses_removed_input(run_attempt, tmp_path, is_in_place):
    """The manual's revert to the previous commit deletes it."""
    state = tmp_path / "input/state"
    write_contents(state, {"queue/kept": b"1", "queue/removed": b"1"})
    options = ["--stage-out", "/work", tmp_path / "input"] if is_in_place else []
    run_attempt("rm queue/removed; echo 1 > DONE", *options)
    (tmp_path / "saved/.mayfly-checkpoint/manifest.jsonl").unlink()
    assert run_attempt(LIST_ENTRIES, *options, exit_code=122) == []
    (state / "queue/removed").unlink()
    added = [] if is_in_place else ["task"]
    write_contents(state, dict.fromkeys(added, b"1"))
    assert run_attempt(LIST_ENTRIES, *options) == ["DONE", "queue", "queue/kept", *added]


def test_report_of_a_reverted_in_place_job_verifies(store, run_attempt, tmp_path, request):
    write_contents(tmp_path / "input/state", {"step1": b"1"})
    options = ["--stage-out", "/work", tmp_path / "input", "--report", tmp_path / "report"]
    run_attempt(f"""echo 2 > step2; echo 2 > DONE
                    until test -e {tmp_path}/saved/DONE; do sleep 0.05; done; exit 1""",
                *options, exit_code=1)
    for path in "saved/.mayfly-checkpoint/manifest.jsonl", "saved/step2", "input/state/step2":
        (tmp_path / path).unlink()
    assert run_attempt(LIST_ENTRIES, *options) == ["DONE", "step1"]
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError,
                                          reason="the report keeps the line of the removed file"))
    store.run_cli("verify", tmp_path / "report")


def test_removed_input_stays_away_after_a_commit_without_a_listing(run_attempt, tmp_path, request):
    write_contents(tmp_path / "input/state", {"removed": b"1"})
    run_attempt("rm removed; echo 1 > DONE")
    [listing] = tmp_path.glob("saved/.mayfly-checkpoint/input-paths-*")
    listing.unlink()
    write_contents(tmp_path / "input/state", {"added": b"1"})
    entries = run_attempt(LIST_ENTRIES)
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError,
                                          reason="a digest does not say which paths are new"))
    assert entries == ["DONE", "added"]


def test_added_input_survives_in_place_attempts_without_a_commit(run_attempt, tmp_path):
    write_contents(tmp_path / "input/state", {"removed": b"1"})
    options = ["--stage-out", "/work", tmp_path / "input"]
    run_attempt("rm removed; echo 1 > DONE", *options)
    expected = ["DONE"]
    for name in "abc":
        write_contents(tmp_path / "input/state", {name: b"1"})
        expected.append(name)
        assert run_attempt(f"{LIST_ENTRIES}; exit 1", *options, exit_code=None) == expected


def test_in_place_job_gets_the_input_that_its_rules_no_longer_exclude(run_attempt, tmp_path):
    write_contents(tmp_path / "input/state", {"mesh": b"1", "removed": b"1"})
    options = ["--stage-out", "/work", tmp_path / "input"]
    run_attempt("rm removed; echo 1 > DONE", "--exclude", "mesh", *options)
    assert run_attempt(LIST_ENTRIES, *options) == ["DONE", "mesh"]


@pytest.mark.parametrize("input_path, change, path", [
    ("data", "mkdir -p data/deep", "data/deep/part"), ("data/part", "true", "data")])
def test_in_place_job_resumes_after_changing_the_type_of_an_input(run_attempt, tmp_path, input_path,
                                                                  change, path):
    write_contents(tmp_path / "input/state", {input_path: b"old"})
    options = ["--stage-out", "/work", tmp_path / "input"]
    run_attempt(f"""rm -r data; {change}; echo new > {path}; echo 1 > DONE
                    until test -e {tmp_path}/saved/DONE; do sleep 0.05; done; exit 1""",
                *options, exit_code=123)
    # A stage-out replaces no file by a directory, nor the reverse.
    assert run_attempt(f"cat {path}", *options, exit_code=123) == ["new"]
    assert (tmp_path / "input/state" / input_path).read_bytes() == b"old"
    assert run_attempt(f"cat {path}; rm -r data; echo 2 > DONE", *options) == ["new"]
    assert list(tmp_path.glob("input/**/.mayfly-*.precopy")) == []


def test_restart_fails_for_a_type_conflict_outside_the_checkpoint(run_attempt, tmp_path):
    write_contents(tmp_path / "input", {"data": b"old", "state/task": b"1"})
    options = ["--stage-out", "/work", tmp_path / "input"]
    run_attempt(f"""rm ../data; mkdir ../data; echo new > ../data/part; echo 1 > DONE
                    until test -e {tmp_path}/saved/DONE; do sleep 0.05; done; exit 1""",
                *options, exit_code=123)
    assert run_attempt("echo started", *options, exit_code=122) == []


def test_in_place_job_with_initially_empty_input_resumes_from_its_commit(run_attempt, tmp_path):
    (tmp_path / "input/state").mkdir(parents=True)
    options = ["--stage-out", "/work", tmp_path / "input"]
    run_attempt(f"""echo 1 > step1; echo 1 > DONE
                    until test -e {tmp_path}/saved/DONE; do sleep 0.05; done
                    echo 2 > step2; exit 1""", *options, exit_code=123)
    write_contents(tmp_path / "input/state", {"added": b"1"})
    for script, exit_code in [("exit 1", None), ("true", 0), ("true", 0)]:
        assert run_attempt(f"{LIST_ENTRIES}; {script}", *options,
                           exit_code=exit_code) == ["DONE", "added", "step1"]


def test_job_after_one_that_has_emptied_the_checkpoint_gets_all_input(run_attempt, tmp_path):
    write_contents(tmp_path / "input/state", {"queue/1": b"1"})
    run_attempt("echo 1 > DONE")
    run_attempt("rm DONE queue/1")
    assert run_attempt(LIST_ENTRIES) == ["queue", "queue/1"]


@pytest.mark.parametrize("has_subdirectory", [True, False])
def test_job_after_a_finished_in_place_job_gets_no_stale_marker(run_attempt, tmp_path, request,
                                                                has_subdirectory):
    write_contents(tmp_path / "input/state", {"queue/1": b"1"})
    options = ["--stage-out", "/work", tmp_path / "input"]
    run_attempt(f"""echo 1 > DONE; until test -e {tmp_path}/saved/DONE; do sleep 0.05; done
                    exit 1""", *options, exit_code=1)
    run_attempt("rm DONE queue/1" if has_subdirectory else "rm -r DONE queue", *options)
    entries = run_attempt("ls", *options)
    if not has_subdirectory:
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError,
                                              reason="a job without a restore gets all input"))
    assert "DONE" not in entries


@pytest.mark.parametrize("is_in_place", [True, False])
def test_job_after_a_finished_one_gets_a_replaced_input(run_attempt, tmp_path, request,
                                                        is_in_place):
    write_contents(tmp_path / "input/state", {"queue/1": b"1"})
    options = ["--stage-out", "/work", tmp_path / "input"] if is_in_place else []
    if is_in_place:
        run_attempt("echo 1 > DONE", *options)
    run_attempt("rm -f DONE queue/1", *options)
    write_contents(tmp_path / "input/state", {"queue/1": b"new"})
    entries = run_attempt("ls queue", *options)
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError,
                                          reason="only its path identifies an input file"))
    assert entries == ["1"]
