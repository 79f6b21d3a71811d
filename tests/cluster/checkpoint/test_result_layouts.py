"""A resumed job finds its own earlier results, however their paths are arranged or changed."""

import os
import shutil

import pytest

from support.expected_failures import require_success
from support.precopies import kill_job
from support.staging import read_report
from support.system import BIN_DIRECTORY

PROLOGUE = """cd "$MAYFLY_ROOT"; mkdir -p state
commit() {
  text=$RANDOM$RANDOM; echo $text > "$MAYFLY_ROOT/state/DONE"
  until grep -qsx $text "$PROJECT/state/DONE"; do sleep 0.05; done
}
"""
ENDINGS = pytest.mark.parametrize("ending", [1, "kill"])


@pytest.fixture
def project(tmp_path):
    (tmp_path / "project").mkdir()
    return tmp_path / "project"


@pytest.fixture
def run_attempt(store, project):
    """Returns a function that runs `script` in the store's root, and returns its standard output.
    `ending` is "kill", or the exit code of the script and, by default, of the job."""
    def run_job(script, ending=0, store_paths=("/results",), directory=project, expected_code=None):
        last_line = "echo ready; sleep 300" if ending == "kill" else f"exit {ending}"
        stage_outs = [word for path in store_paths
                      for word in ("--stage-out", path, directory / "results")]
        job = store.spawn_cli(
            "run", *store.get_options(2), *stage_outs, "--checkpoint", "/state",
            directory / "state", "--checkpoint-marker", "DONE", "--report", directory / "report",
            "--", "bash", "-ec", f"PROJECT={directory}; {PROLOGUE}{script}\n{last_line}")
        if ending == "kill":
            assert job.stdout.readline() == "ready\n"
            return kill_job(store, job)
        output, errors = job.communicate(timeout=120)
        assert job.returncode == (expected_code or ending), errors
        if job.returncode == 0:
            store.run_cli("verify", directory / "report")
        return output.split()
    return run_job


def read_results(project):
    directory = project / "results"
    return {str(path.relative_to(directory)): path.read_text().split()
            for path in directory.rglob("*") if path.is_file() and ".mayfly" not in str(path)}


def test_resumed_job_need_not_name_its_results(run_attempt, project):
    run_attempt("mkdir -p results/scan; echo 1 > results/scan/volume; commit", 1)
    run_attempt("true")
    assert list(read_report(project / "report")) == ["scan/volume"]


@ENDINGS
def test_stage_out_of_one_file_is_restored_as_that_file(run_attempt, project, ending):
    paths = ["/a/first", "/second"]
    script = "mkdir -p a; echo 1 >> a/first; echo 2 >> second; commit"
    run_attempt(script, ending, paths)
    run_attempt(script, 0, paths)
    assert read_results(project) == {"first": ["1", "1"], "second": ["2", "2"]}


@ENDINGS
def test_only_result_may_have_the_name_of_its_directory(run_attempt, project, ending):
    script = "mkdir -p results; echo 1 >> results/results; commit"
    run_attempt(script, ending)
    run_attempt(script)
    assert read_results(project) == {"results": ["1", "1"]}


@ENDINGS
def test_stage_outs_with_one_archive_restore_their_own_results(run_attempt, ending):
    paths = ["/slices", "/masks"]
    run_attempt("mkdir slices masks; touch slices/slice masks/mask; commit", ending, paths)
    for _ in range(2):
        assert run_attempt("echo slices/* masks/*", 0, paths) == ["slices/slice", "masks/mask"]


@pytest.mark.parametrize("transfer", [shutil.copytree, os.rename])
def test_results_move_together_with_their_checkpoint(run_attempt, project, tmp_path, transfer):
    script = "mkdir -p results; touch results/part$(ls results | wc -l); commit"
    run_attempt(script, 1)
    transfer(project, tmp_path / "moved")
    run_attempt(script, directory=tmp_path / "moved")
    lines = read_report(tmp_path / "moved/report")
    assert {path: line["archive"] for path, line in lines.items()} == dict.fromkeys(
        ["part0", "part1"], str(tmp_path / "moved/results"))


@ENDINGS
def test_result_of_an_attempt_without_a_commit_does_not_return(run_attempt, ending):
    create = "mkdir results; echo 1 | tee results/removed > results/kept; touch -d @1 results/kept"
    run_attempt(create, 1)
    run_attempt(f"{create}; rm results/removed; commit", ending)
    assert run_attempt("ls results") == ["kept"]


@ENDINGS
def test_staged_out_result_that_was_removed_before_the_commit_does_not_return(run_attempt, project,
                                                                              ending):
    run_attempt(f"""mkdir results; touch results/early results/late results/kept
        {BIN_DIRECTORY}/mayfly stage-out /results {project}/results >&2
        rm results/early; echo 1 > state/DONE; rm results/late
        until [ -e {project}/state/DONE ]; do sleep 0.05; done""", ending)
    assert run_attempt("ls results") == ["kept", "late"]
    assert sorted(read_report(project / "report")) == ["early", "kept", "late"]


@pytest.mark.parametrize("old_path, new_path", [("x", "x/a"), ("x/a", "x")])
@pytest.mark.parametrize("commits, ending", [(True, 0), (True, "kill"), (False, 1)])
def test_result_is_replaced_by_the_other_type(run_attempt, project, old_path, new_path, commits,
                                              ending):
    def create_result(path):
        return f"mkdir -p $(dirname results/{path}); echo {path} > results/{path}"
    run_attempt(f"{create_result(old_path)}; commit")
    run_attempt(f"rm -r results/x; {create_result(new_path)}; {'commit' if commits else ''}",
                ending, expected_code=None if commits else 123)
    path = new_path if commits else old_path
    assert run_attempt("find results -type f") == [f"results/{path}"]
    assert read_results(project) == {path: [path]}
    assert list(read_report(project / "report")) == [path]


@pytest.mark.parametrize("create, suffix", [("echo 1 > scan", ""),
                                            ("mkdir scan; echo 1 > scan/volume", "/volume")])
def test_mv_moves_into_an_earlier_directory(run_attempt, project, create, suffix):
    run_attempt("mkdir -p results/done; echo 0 > results/done/first; commit")
    run_attempt(f"{create}; mv scan results/done")
    assert read_results(project) == {"done/first": ["0"], f"done/scan{suffix}": ["1"]}


def test_mv_keeps_an_earlier_result_on_request(run_attempt, project):
    run_attempt("mkdir results; echo 0 | tee results/kept > results/saved; commit")
    run_attempt("echo 1 > new; mv -n new results/kept || true; mv -b new results/saved")
    assert read_results(project) == {"kept": ["0"], "saved": ["1"], "saved~": ["0"]}


RENAME = "perl -e 'rename $ARGV[0], $ARGV[1] or die'"


@pytest.mark.parametrize("scripts", [
    pytest.param([f"mkdir -p results/a; echo 1 >> new; {RENAME} new results/a/table"], id="rename"),
    pytest.param(["mkdir results a; echo 1 >> a/table; mv a results/a"], id="directory"),
    pytest.param(["rm results/a/table", "mkdir -p results/a; echo 1 >> results/a/table"],
                 id="removal"),
    pytest.param([": > results/a/table; echo 1 >> results/a/table"], id="truncation")])
def test_appends_to_a_replacement_continue_no_result(run_attempt, project, scripts):
    run_attempt("mkdir -p results/a; echo 0 > results/a/table; commit")
    for script in scripts:
        run_attempt(f"{script}; commit")
    assert read_results(project) == {"a/table": ["1"]}


@pytest.mark.parametrize("store_path, copied_path", [("/results", "a/volume"),
                                                     ("/results/a/volume", "volume")])
def test_stage_out_command_copies_earlier_results(run_attempt, project, store_path, copied_path):
    run_attempt("mkdir -p results/a; echo 1 > results/a/volume; commit")
    run_attempt(f"{BIN_DIRECTORY}/mayfly stage-out {store_path} {project}/delivery")
    assert (project / "delivery" / copied_path).read_text() == "1\n"


@pytest.mark.parametrize("removal", ["rm -rf results", "mv results old"])
def test_results_are_saved_again_after_their_archive_is_emptied(run_attempt, project, removal):
    """The loop ends once the daemons have locked the new precopy directory."""
    (project / "results").mkdir()
    run_attempt(f"""mkdir -p results/a; echo 1 > results/a/early; commit
        (cd {project}; until {removal}; do :; done; mkdir results)
        echo 2 > results/late; commit
        while flock -n {project}/results/.mayfly-*.precopy/lock true; do sleep 0.1; done""", "kill")
    assert run_attempt("cat results/a/early results/late") == ["1", "2"]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="an entry with an earlier result's name makes the move a repetition")
def test_mv_moves_into_an_earlier_directory_with_an_equal_entry(run_attempt, project):
    with require_success():
        run_attempt("mkdir -p results/done; echo 0 > results/done/log; commit")
        run_attempt("mkdir scan; echo 1 > scan/log; mv scan results/done")
    assert read_results(project) == {"done/log": ["0"], "done/scan/log": ["1"]}


def test_result_of_a_command_is_restored_only_in_its_own_directory(run_attempt, project):
    paths = ["/slices", "/masks"]
    run_attempt(f"""mkdir slices masks; touch slices/slice masks/mask
        {BIN_DIRECTORY}/mayfly stage-out /slices {project}/results >&2; commit""", "kill", paths)
    assert run_attempt("echo slices/* masks/*", 0, paths) == ["slices/slice", "masks/mask"]


def test_publication_after_the_commit_is_not_restored_in_another_directory(run_attempt, project):
    paths = ["/slices", "/masks"]
    run_attempt(f"""mkdir slices masks; touch slices/first masks/mask; commit
        touch slices/late; {BIN_DIRECTORY}/mayfly stage-out /slices {project}/results >&2
        rm slices/late""", 1, paths)
    assert run_attempt("ls masks", 0, paths) == ["mask"]


@ENDINGS
@pytest.mark.parametrize("paths", [["/table", "/slices"], ["/slices", "/table"]])
@pytest.mark.parametrize("source", ["slices", "scratch"])
def test_publication_does_not_turn_a_single_file_into_a_directory(run_attempt, project, ending,
                                                                  paths, source):
    run_attempt(f"""mkdir slices scratch; echo 1 > table; touch slices/a; commit
        touch {source}/b; {BIN_DIRECTORY}/mayfly stage-out /{source} {project}/results >&2
        rm {source}/b""", ending, paths)
    assert run_attempt("cat table; ls . slices", 0, paths) == [
        "1", ".:", "slices", "state", "table", "slices:", "a", "b"]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a publication from a third store path belongs to every stage-out")
def test_publication_from_a_third_directory_is_restored_at_most_once(run_attempt, project):
    paths = ["/slices", "/masks"]
    with require_success():
        run_attempt(f"""mkdir slices masks scratch; touch slices/a masks/b scratch/c; commit
            {BIN_DIRECTORY}/mayfly stage-out /scratch {project}/results >&2""", 1, paths)
        names = run_attempt("ls slices masks", 0, paths)
    assert names.count("c") <= 1


@ENDINGS
def test_published_single_file_is_restored_beside_a_directory(run_attempt, project, ending):
    paths = ["/table", "/slices"]
    run_attempt(f"""mkdir slices; touch slices/a; commit; echo 1 > table; touch slices/b
        for path in /slices /table; do
          {BIN_DIRECTORY}/mayfly stage-out $path {project}/results >&2
        done; rm slices/b""", ending, paths)
    assert run_attempt("cat table; ls slices", 0, paths) == ["1", "a", "b"]


@pytest.mark.parametrize("keeps_original", [True, False])
def test_removed_result_does_not_return_in_a_copy_with_new_mtimes(run_attempt, project, tmp_path,
                                                                  request, keeps_original):
    run_attempt("mkdir results; echo 1 | tee results/removed > results/kept; commit", 1)
    run_attempt("rm results/removed; commit", 1)
    shutil.copytree(project, tmp_path / "copy", copy_function=shutil.copy)
    if not keeps_original:
        shutil.rmtree(project)
    names = run_attempt("ls results", directory=tmp_path / "copy")
    request.applymarker(pytest.mark.xfail(not keeps_original, strict=True, raises=AssertionError,
                                          reason="a removal record identifies a file by its mtime"))
    assert names == ["kept"]


def test_abandoned_version_is_restored_after_a_command_has_published_it(run_attempt, project):
    create = "mkdir results; echo 1 > results/table; touch -d @1 results/table"
    run_attempt(create, 1)
    run_attempt(f"""{create}; {BIN_DIRECTORY}/mayfly stage-out /results {project}/results >&2
        commit""", "kill")
    assert run_attempt("cat results/table") == ["1"]


def test_published_and_removed_single_file_does_not_return(run_attempt, project):
    run_attempt(f"""echo 1 > table; {BIN_DIRECTORY}/mayfly stage-out /table {project}/results >&2
        rm table; commit""", 1, ["/table"], expected_code=123)
    assert run_attempt("echo 2 >> table; cat table", 0, ["/table"]) == ["2"]


def remove_control_file(project, pattern):
    """Removes the one matching file of the checkpoint, which earlier releases did not write."""
    (path,) = project.glob(f"state/.mayfly-checkpoint/{pattern}")
    path.unlink()


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="an earlier release did not record that the store path is a directory")
def test_earlier_release_result_with_the_name_of_its_directory(run_attempt, project):
    with require_success():
        run_attempt("mkdir results; echo 1 > results/results; commit", 1)
        remove_control_file(project, "directory-*")
        file_type = run_attempt("stat -c %F results")
    assert file_type == ["directory"]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="an earlier release did not record the location of its results")
def test_earlier_release_results_move_with_their_checkpoint(run_attempt, project, tmp_path):
    with require_success():
        run_attempt("mkdir results; echo 1 > results/table; commit", 1)
        remove_control_file(project, "outputs.jsonl")
        project.rename(tmp_path / "moved")
        names = run_attempt("mkdir -p results; ls results", 1, directory=tmp_path / "moved")
    assert names == ["table"]
