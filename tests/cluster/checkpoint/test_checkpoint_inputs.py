"""A stage-in of a directory that encloses a checkpoint's supplies none of its files."""

import json
import shutil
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


LIST_ENTRIES = "find . -mindepth 1 -printf '%P\\n' | LC_ALL=C sort"


def make_commit_script(directory, text):
    return f"""echo {text} > DONE
               until grep -qs {text} {directory}/saved/DONE; do sleep 0.05; done"""


@pytest.mark.parametrize("is_in_place", [False, True])
def test_stage_in_that_supplies_a_checkpoint_file_is_refused(store, tmp_path, is_in_place):
    write_contents(tmp_path / "input", {"state/queue/1": b"1", "state/queue/2": b"2", "mesh": b""})
    stage_in = ["--stage-in", tmp_path / "input", "/work"]
    others = [*(["--stage-out", "/work", tmp_path / "input"] if is_in_place else []),
              "--checkpoint", "/work/state", tmp_path / "saved", "--", "sh", "-ec",
              "cd $MAYFLY_ROOT/work; ls . state/queue; rm -f state/queue/1"]
    job = store.run_job(2, *stage_in, *others, expected_code=2)
    assert job.stdout == ""
    for text in "supplies 2 files", f"{tmp_path}/input/state/queue/1", '--exclude "/state"':
        assert text in job.stderr
    shutil.copytree(tmp_path / "input/state", tmp_path / "saved", dirs_exist_ok=True)
    for queue in ["1", "2"], ["2"]:
        job = store.run_job(2, *stage_in, "--exclude", "/state", *others)
        assert job.stdout.split() == [".:", "mesh", "state", "state/queue:", *queue]


@pytest.mark.parametrize("is_in_place", [False, True])
def test_restart_has_the_commit_and_refuses_added_input(run_attempt, tmp_path, is_in_place):
    state = tmp_path / "input/state"
    (state / "old").mkdir(parents=True)
    options = ["--stage-out", "/work", tmp_path / ("input" if is_in_place else "results")]
    run_attempt(f"""rmdir old; echo 1 > step1; {make_commit_script(tmp_path, 1)}
                    mkdir -p next/empty; echo uncommitted > next/part; exit 1""",
                *options, exit_code=123)
    for script, exit_code in [("exit 1", 1), ("true", 0), ("true", 0)]:
        assert run_attempt(f"{LIST_ENTRIES}; {script}", *options,
                           exit_code=exit_code) == ["DONE", "step1"]
    write_contents(state, {"added": b"1"})
    assert run_attempt("echo started", *options, exit_code=2) == []


def test_stage_in_supplies_the_files_that_the_checkpoint_excludes(run_attempt, tmp_path):
    write_contents(tmp_path / "input/state", {"constant/mesh": b"1", "sub/a.tmp": b""})
    options = ["--exclude", "constant", "--exclude", "*.tmp"]
    run_attempt("rm -r constant; echo 1 > DONE", *options)
    assert run_attempt(LIST_ENTRIES, *options) == ["DONE", "constant", "constant/mesh", "sub",
                                                   "sub/a.tmp"]


def test_stage_in_may_enclose_the_archive_directory_at_the_same_path(store, tmp_path):
    write_contents(tmp_path / "input/state", {"task": b"1"})
    for expected in ["task"], ["DONE"]:
        job = store.run_job(2, "--stage-in", tmp_path / "input", "/work", "--checkpoint",
                            "/work/state", tmp_path / "input/state", "--", "sh", "-ec",
                            "cd $MAYFLY_ROOT/work/state; ls; rm -f task; echo 1 > DONE")
        assert job.stdout.split() == expected


def test_input_is_refused_if_the_launching_host_lacks_its_mount(start_slurm):
    slurm = start_slurm(2)
    shared = slurm.shared_directory
    write_contents(shared, {"export/state/queue/1": b"1"})
    (shared / "input").mkdir()
    for host in slurm.hosts.values():
        subprocess.run([*host.get_command_prefix(shared), "mount", "--bind", "export", "input"],
                       check=True)

    def run_job(store_path):
        return slurm.run_as_user("sh", "-c", f"""
            salloc --quiet --nodes=2 mayfly run --interface eth0 --memory 128M --disk 0 \\
              --stage-in input / --checkpoint {store_path} saved-{store_path[1:]} -- \\
              srun --ntasks=1 --nodes=1 sh -ec 'cd $MAYFLY_ROOT; mkdir other; ls state/queue'
            echo exit=$?""").stdout.split()

    assert run_job("/state") == ["exit=2"]
    assert run_job("/other") == ["1", "exit=0"]


def test_report_of_a_reverted_in_place_job_verifies(store, run_attempt, tmp_path):
    (tmp_path / "input/state").mkdir(parents=True)
    options = ["--stage-out", "/work", tmp_path / "input", "--report", tmp_path / "report"]
    run_attempt(f"echo 1 > step1; echo 2 > step2; {make_commit_script(tmp_path, 2)}; exit 1",
                *options, exit_code=1)
    for path in "saved/.mayfly-checkpoint/manifest.jsonl", "saved/step2":
        (tmp_path / path).unlink()
    assert run_attempt(LIST_ENTRIES, *options) == ["DONE", "step1"]
    store.run_cli("verify", tmp_path / "report")


@pytest.mark.parametrize("first_change, change, path", [
    ("echo old > data", "mkdir -p data/deep", "data/deep/part"),
    ("mkdir data; echo old > data/part", "true", "data")])
def test_in_place_job_resumes_after_changing_the_type_of_a_file(run_attempt, tmp_path, first_change,
                                                                change, path):
    (tmp_path / "input/state").mkdir(parents=True)
    options = ["--stage-out", "/work", tmp_path / "input"]
    run_attempt(f"{first_change}; echo 0 > DONE", *options)
    run_attempt(f"""rm -r data; {change}; echo new > {path}
                    {make_commit_script(tmp_path, 1)}; exit 1""", *options, exit_code=123)
    # A stage-out replaces no file by a directory, nor the reverse.
    assert run_attempt(f"cat {path}", *options, exit_code=123) == ["new"]
    assert run_attempt(f"cat {path}; rm -r data; echo 2 > DONE", *options) == ["new"]
    assert list(tmp_path.glob("input/**/.mayfly-*.precopy")) == []


def test_restart_fails_for_a_type_conflict_outside_the_checkpoint(run_attempt, tmp_path):
    write_contents(tmp_path / "input", {"data": b"old"})
    (tmp_path / "input/state").mkdir()
    options = ["--stage-out", "/work", tmp_path / "input"]
    run_attempt(f"""rm ../data; mkdir ../data; echo new > ../data/part
                    {make_commit_script(tmp_path, 1)}; exit 1""", *options, exit_code=123)
    assert run_attempt("echo started", *options, exit_code=122) == []


@pytest.mark.parametrize("removal", ["rm DONE queue/1", "rm -r DONE queue"])
def test_job_after_a_finished_in_place_job_gets_no_stale_marker(run_attempt, tmp_path, removal):
    (tmp_path / "input/state/queue").mkdir(parents=True)
    options = ["--stage-out", "/work", tmp_path / "input"]
    run_attempt(f"echo 1 > queue/1; {make_commit_script(tmp_path, 1)}; exit 1", *options,
                exit_code=1)
    run_attempt(removal, *options)
    assert run_attempt("ls", *options, exit_code=2) == []


def test_commit_of_an_earlier_release_gets_no_removed_input(run_attempt, store, tmp_path):
    """Earlier releases staged such input in, and left a listing and records about it."""
    (tmp_path / "input/state").mkdir(parents=True)
    run_attempt("echo 1 > DONE")
    write_contents(tmp_path / "input/state", {"removed": b"1"})
    manifest = tmp_path / "saved/.mayfly-checkpoint/manifest.jsonl"
    *lines, summary = map(json.loads, manifest.read_text().splitlines())
    lines += [{"record": "omitted", "path": "removed", "version": 1},
              {**summary, "input_digest": 7}]
    manifest.write_text("".join(json.dumps(line) + "\n" for line in lines))
    manifest.with_name("input-paths-0000000000000007").write_text(
        f"{tmp_path}/input/state/removed\n")
    assert run_attempt("ls", exit_code=2) == []
    job = store.run_job(2, "--stage-in", tmp_path / "input", "/work", "--exclude", "/state",
                        "--checkpoint", "/work/state", tmp_path / "saved", "--", "sh", "-c",
                        "ls $MAYFLY_ROOT/work/state")
    assert job.stdout == "DONE\n"
