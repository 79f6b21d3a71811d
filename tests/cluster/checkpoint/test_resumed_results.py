"""A resumed job's stage-ins and `mayfly stage-out` commands keep the earlier attempts' results."""

import os

import pytest

from support.precopies import kill_job, read_contents, write_contents
from support.staging import read_report
from support.system import BIN_DIRECTORY, wait_until

EXECUTABLE = BIN_DIRECTORY / "mayfly"


@pytest.fixture
def run_attempt(store, tmp_path):
    """Returns a function that runs `script` and commits. `exit_code` None then kills the job."""
    write_contents(tmp_path / "input", {"a": b"raw\n", "b": b"raw\n"})
    for path in (tmp_path / "input").iterdir():
        os.utime(path, (1000, 1000))
    generation = 0

    def run_job(script, exit_code, outputs=("--report", tmp_path / "report")):
        nonlocal generation
        generation += 1
        ending = {None: "while kill -0 $PPID; do sleep 0.2; done", 1: "exit 1"}.get(exit_code, "")
        options = ["--stage-in", tmp_path / "input", "/work", *outputs,
                   "--stage-out", "/work", tmp_path / "results",
                   "--checkpoint", "/state", tmp_path / "state", "--checkpoint-marker", "done",
                   "--", "sh", "-ec", f"""cd $MAYFLY_ROOT/work; mkdir -p ../state; {script}
                                          echo {generation} > ../state/done; {ending}"""]
        if exit_code is not None:
            store.run_job(2, *options, expected_code=exit_code)
            return
        job = store.spawn_cli("run", *store.get_options(2), *options)
        wait_until(lambda: read_contents(tmp_path / "state").get("done") == b"%d\n" % generation)
        kill_job(store, job)
    return run_job


def read_replaced_results(directory):
    return {path.name: path.read_text()
            for path in directory.glob("results/.mayfly-partial/*-replaced/**/*") if path.is_file()}


@pytest.mark.parametrize("has_killed_attempt", [False, True])
def test_unchanged_input_does_not_replace_a_result(run_attempt, tmp_path, has_killed_attempt):
    run_attempt("echo new > a", None)
    if has_killed_attempt:
        run_attempt("cat a b", None)
    run_attempt("echo new > b", 123)
    assert [(tmp_path / "results" / name).read_text() for name in "ab"] == ["new\n"] * 2
    lines = read_report(tmp_path / "report")
    assert (lines["a"]["status"], lines["b"]["status"]) == ("failed", "ok")
    assert read_replaced_results(tmp_path) == {}


def test_input_that_two_attempts_change_keeps_both_versions(run_attempt, tmp_path):
    run_attempt("echo first >> a", 1)
    run_attempt("echo second >> a", 123)
    assert (tmp_path / "results/a").read_text() == "raw\nfirst\n"
    run_attempt("echo second >> a", 0, ["--allow-unclosed", "a"])
    assert (tmp_path / "results/a").read_text() == "raw\nsecond\n"
    [kept] = tmp_path.glob("results/.mayfly-partial/*-replaced-at-restart/a")
    assert kept.read_text() == "raw\nfirst\n"


def test_input_that_the_user_has_corrected_is_staged_out(run_attempt, tmp_path):
    run_attempt("true", 1)
    (tmp_path / "input/a").write_text("corrected\n")
    os.utime(tmp_path / "input/a", (500, 500))
    run_attempt("true", 0)
    assert (tmp_path / "results/a").read_text() == "corrected\n"


def test_equal_copy_of_the_input_with_a_later_mtime_is_no_result(run_attempt, tmp_path):
    run_attempt("true", 1)
    os.utime(tmp_path / "results/a")
    run_attempt("true", 0)
    assert read_replaced_results(tmp_path) == {}


def test_unchanged_input_does_not_replace_a_symlink(run_attempt, tmp_path):
    (tmp_path / "input/latest").symlink_to("a")
    (tmp_path / "input/constant").symlink_to("a")
    run_attempt("ln -sf b latest; ln -sf b a", 1)
    run_attempt("true", 123)
    assert [os.readlink(tmp_path / "results" / name) for name in ["a", "latest"]] == ["b", "b"]
    assert read_report(tmp_path / "report")["constant"]["status"] == "ok"


def test_stage_out_command_for_one_unchanged_input_fails(run_attempt, tmp_path):
    run_attempt("echo new > a", 1)
    run_attempt(f"{EXECUTABLE} stage-out /work/a {tmp_path}/results || rm a", 0)
    assert (tmp_path / "results/a").read_text() == "new\n"


@pytest.mark.parametrize("has_killed_attempt", [False, True])
def test_result_with_the_size_and_mtime_of_its_input_is_kept(run_attempt, tmp_path,
                                                             has_killed_attempt):
    run_attempt("echo new > a; touch -r b a", 1)
    if has_killed_attempt:
        run_attempt("true", None)
    run_attempt("true", 123)
    assert (tmp_path / "results/a").read_text() == "new\n"
    assert read_report(tmp_path / "report")["b"]["status"] == "ok"
    assert read_replaced_results(tmp_path) == {}


@pytest.mark.parametrize("text, replaced", [("one", {}), ("two", {"a": "one\n"})])
def test_edit_that_restores_size_and_mtime_is_no_unchanged_input(run_attempt, tmp_path, text,
                                                                 replaced):
    run_attempt("echo one > a; touch -r b a", 1)
    run_attempt(f"echo {text} > a; touch -r b a", 0)
    assert (tmp_path / "results/a").read_text() == f"{text}\n"
    assert read_replaced_results(tmp_path) == replaced


def test_copies_of_another_input_directory_are_no_results(run_attempt, tmp_path):
    (tmp_path / "input").rename(tmp_path / "older")
    write_contents(tmp_path / "newer", {"a": b"newer input\n", "b": b"newer input\n"})
    os.utime(tmp_path / "newer/a", (2**32, 2**32))
    (tmp_path / "input").symlink_to("newer")
    run_attempt("echo result > b", 1)
    (tmp_path / "input").unlink()
    (tmp_path / "input").symlink_to("older")
    run_attempt("true", 123)
    assert [(tmp_path / "results" / name).read_text() for name in "ab"] == ["raw\n", "result\n"]
    assert read_replaced_results(tmp_path) == {}


def test_large_equal_copy_of_the_input_with_a_later_mtime_is_no_result(run_attempt, tmp_path):
    os.truncate(tmp_path / "input/a", 300 << 20)
    run_attempt("true", 1)
    os.utime(tmp_path / "results/a", (2**32, 2**32))
    run_attempt("true", 0)
    assert not (tmp_path / "results/.mayfly-partial").exists()


@pytest.mark.parametrize("suffix", ["", "/sub"])
def test_stage_out_command_keeps_an_appended_result(run_attempt, tmp_path, suffix):
    run_attempt("mkdir sub; echo first >> sub/table", 1)
    command = f"{EXECUTABLE} stage-out /work{suffix} {tmp_path}/results{suffix}"
    run_attempt(f"""mkdir sub; dd if=/dev/null of=sub/table conv=excl; echo second >> sub/table
                    if {command}; then exit 1; fi
                    {command} --allow-unclosed table""", 0)
    assert (tmp_path / "results/sub/table").read_text() == "second\n"
    assert read_replaced_results(tmp_path) == {"table": "first\n"}


def make_stage_out_loop(directory):
    """The drain may save some files before the command does, but hardly all ten."""
    return f"""for name in $(seq 0 9); do
                 echo result > $name; {EXECUTABLE} stage-out /work {directory}/results 2>&1
               done > /dev/null"""


def test_report_has_the_files_of_a_killed_attempts_stage_out_command(run_attempt, tmp_path):
    run_attempt(make_stage_out_loop(tmp_path), None)
    run_attempt("echo > second", 0)
    assert sorted(read_report(tmp_path / "report")) == [*"0123456789ab", "second"]


def test_drain_does_not_copy_the_files_of_a_stage_out_command(run_attempt, tmp_path):
    run_attempt(make_stage_out_loop(tmp_path), None)
    assert list(read_contents(tmp_path / "results").values()).count(b"result\n") < 20


@pytest.mark.parametrize("exit_code", [1, None])
def test_checksum_list_without_a_report_has_all_attempts(run_attempt, tmp_path, exit_code):
    outputs = ["--checksum", "sha256", "--checksum-file", tmp_path / "list"]
    run_attempt("echo > first", exit_code, outputs)
    run_attempt("echo > second", 0, outputs)
    names = [os.path.basename(line) for line in (tmp_path / "list").read_text().splitlines()]
    assert sorted(names) == ["a", "b", "first", "second"]


def test_passes_do_not_read_a_result_again(run_attempt, tmp_path):
    """Each commit needs a pass. The daemons read the input, and then it and the result once."""
    size = 16 << 20
    (tmp_path / "input/a").write_bytes(os.urandom(size))
    run_attempt("echo new | dd of=a conv=notrunc; touch -d 2100-01-01 a", 1)
    run_attempt(f"""cat a > /dev/null
        for index in $(seq 10 15); do
          echo $index > ../state/done
          until grep -q $index {tmp_path}/state/done; do sleep 0.05; done
        done
        for pid in $({EXECUTABLE} status --json | jq .nodes[].pid); do
          awk '/rchar/ {{ print $2 }}' /proc/$pid/io
        done > {tmp_path}/byte_counts; rm a""", 0)
    assert 2 * size < sum(map(int, (tmp_path / "byte_counts").read_text().split())) < 6 * size


def test_checksum_list_has_the_files_of_a_stage_out_command(run_attempt, tmp_path):
    outputs = ["--checksum", "sha256", "--checksum-file", tmp_path / "list"]
    run_attempt(f"{make_stage_out_loop(tmp_path)}; rm *", 0, outputs)
    names = [os.path.basename(line) for line in (tmp_path / "list").read_text().splitlines()]
    assert sorted(names) == [*"0123456789ab"]
