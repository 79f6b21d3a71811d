"""The report of a job that resumes from a checkpoint has the results of its earlier attempts."""

import json
import os
import sys

import pytest

from support.precopies import kill_job, wait_until_saved, write_contents
from support.staging import read_report
from support.store import wait_for_exit
from support.system import BIN_DIRECTORY, wait_until
from staging.test_archive_faults import archive  # noqa: F401 (a fixture)

ALLOW_TABLE = ["--allow-unclosed", "table"]
# An exclusive create does not restore the earlier result.
CREATE_TABLE = "dd if=/dev/null of=results/table conv=excl status=none"


def get_job_options(directory):
    return ["--stage-out", "/results", directory / "results", "--report", directory / "report",
            "--checkpoint", "/state", directory / "state"]


@pytest.fixture
def report(tmp_path):
    return tmp_path / "report"


@pytest.fixture
def run_attempt(store, tmp_path):
    """Returns a function that runs a job which writes the results `names`, then a checkpoint."""
    def run_job(names, exit_code, *extra_options):
        options = [*get_job_options(tmp_path), *extra_options]
        script = f"""cd "$MAYFLY_ROOT"; mkdir -p results state
                     for name in {names}; do echo {names} > results/$name; done
                     echo {names} > state/done; exit {exit_code}"""
        store.run_job(2, *options, "--", "sh", "-ec", script, expected_code=exit_code)
    return run_job


def list_verified_files(report):
    return sorted(path for path, line in read_report(report).items() if line["status"] == "ok")


def test_report_has_the_latest_line_of_every_attempt(store, run_attempt, report, tmp_path):
    run_attempt("a b c", 1)
    run_attempt("b d", 1)
    run_attempt("c e", 0)
    assert list_verified_files(report) == ["a", "b", "c", "d", "e"]
    assert len(report.read_text().splitlines()) == 5
    store.run_cli("verify", report)
    (tmp_path / "results/a").unlink()
    store.run_cli("verify", report, expected_code=1)

    run_attempt("f", 0)
    assert list_verified_files(report) == ["a", "b", "c", "d", "e", "f"]
    store.run_cli("verify", report, expected_code=1)


def test_report_has_an_attempt_that_failed_before_its_first_commit(store, run_attempt, report,
                                                                   tmp_path):
    store.run_job(2, *get_job_options(tmp_path), "--", "sh", "-ec",
                  'cd "$MAYFLY_ROOT"; mkdir results; echo > results/a; exit 1', expected_code=1)
    run_attempt("b", 0)
    assert list_verified_files(report) == ["a", "b"]


def test_report_has_the_attempts_with_other_report_paths(run_attempt, tmp_path):
    for name, exit_code in [("a", 1), ("b", 0), ("c", 0)]:
        run_attempt(name, exit_code, "--report", tmp_path / f"report-{name}")
    assert list_verified_files(tmp_path / "report-c") == ["a", "b", "c"]


def test_mtimes_do_not_select_the_earlier_reports(store, run_attempt, report, tmp_path):
    run_attempt("other_job", 1)
    os.utime(report, (2**32, 2**32))
    (tmp_path / "state").rename(tmp_path / "old_state")
    run_attempt("a", 1)
    os.utime(report, (1, 1))
    run_attempt("b", 0)
    assert list_verified_files(report) == ["a", "b"]
    store.run_cli("verify", report)


def test_job_that_restores_nothing_carries_nothing(run_attempt, report, tmp_path):
    run_attempt("a", 1)
    run_attempt("b", 1)
    (tmp_path / "state").rename(tmp_path / "old_state")
    run_attempt("c", 1)
    run_attempt("d", 0)
    assert list_verified_files(report) == ["c", "d"]


def test_report_has_the_files_that_the_restart_recovers(store, run_attempt, report, tmp_path):
    run_attempt("a", 1)
    job = store.spawn_cli("run", *store.get_options(2), *get_job_options(tmp_path), "--", "sh",
                          "-c", "echo started; while kill -0 $PPID; do sleep 0.2; done")
    assert job.stdout.readline() == "started\n"
    results = {"a": b"rewritten", "killed": b"only precopied"}
    write_contents(store.get_mounts()[0] / "results", results)
    wait_until_saved(tmp_path / "results", results)
    kill_job(store, job)
    run_attempt("b", 0)
    assert list_verified_files(report) == ["a", "b", "killed"]
    store.run_cli("verify", report)


# Each result but "synced" stays open after a close of one of its descriptors. "inherited" is
# complete.
OPEN_WRITERS = """
import mmap, os, subprocess, time
os.chdir(os.environ["MAYFLY_ROOT"])
os.mkdir("results")
os.mkdir("state")
redirected = open("results/redirected", "w")
subprocess.run(["echo", "half"], stdout=redirected)
with open("results/inherited", "w") as file:
    file.write("whole")
    holder = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
with open("results/mapped", "w+b") as file:
    os.pwrite(file.fileno(), b"0000", 0)
    mapping = mmap.mmap(file.fileno(), 4)
mapping[:2] = b"11"
empty = os.open("results/empty", os.O_WRONLY | os.O_CREAT)
os.close(os.dup(empty))
synced = os.open("results/synced", os.O_WRONLY | os.O_CREAT)
os.write(synced, b"half")
os.fsync(synced)
with open("state/done", "w") as file:
    file.write("1")
print("started", flush=True)
time.sleep(300)
"""


def test_restart_does_not_publish_open_results(store, run_attempt, report, tmp_path):
    results = tmp_path / "results"
    write_contents(results, {"mapped": b"yesterday", "redirected": b"yesterday"})
    job = store.spawn_cli("run", *store.get_options(2), *get_job_options(tmp_path), "--",
                          sys.executable, "-c", OPEN_WRITERS)
    assert job.stdout.readline() == "started\n"
    wait_until((tmp_path / "state/done").exists)
    kill_job(store, job)

    script = 'cd "$MAYFLY_ROOT"; mkdir results; echo > results/redirected'
    for _ in range(2):
        errors = store.run_job(2, *get_job_options(tmp_path), "--", "sh", "-ec", script,
                               expected_code=123).stderr
        assert "the archive lacks 4 results" in errors

    assert (results / "mapped").read_bytes() == b"yesterday"
    assert not (results / "inherited").exists()
    [directory] = results.glob(".mayfly-partial/*-unpublished")
    assert (directory / "inherited").read_bytes() == b"whole"
    assert [path.read_bytes() for path in results.glob(".mayfly-partial/*/redirected")] == [
        b"half\n"]
    warnings = store.run_cli("verify", report, expected_code=1).stderr
    assert f'"{directory}/mapped": not published' in warnings
    assert f'"{directory}/inherited": not published' in warnings
    assert "redirected" not in warnings

    (directory / "inherited").rename(results / "inherited")
    assert f'"{directory}/synced": not published' in warnings
    for name in "mapped", "synced", "empty":
        (directory / name).unlink()
    run_attempt("", 0)
    assert "warning" not in store.run_cli("verify", report).stderr


def test_finished_job_that_runs_again_keeps_its_report(store, run_attempt, report):
    run_attempt("a", 0)
    run_attempt("", 0)
    assert list_verified_files(report) == ["a"]
    store.run_cli("verify", report)


@pytest.mark.parametrize("is_killed", [False, True])
def test_resumed_job_that_appends_keeps_the_earlier_rows(store, run_attempt, report, tmp_path,
                                                         is_killed):
    results = tmp_path / "results"
    run_attempt("table other", 1)
    job = store.spawn_cli("run", *store.get_options(2), *get_job_options(tmp_path),
                          *ALLOW_TABLE, "--", "sh",
                          "-ec", f"""cd $MAYFLY_ROOT; mkdir results; echo again > results/other
                          {CREATE_TABLE}
                          echo row >> results/table; echo new >> results/log; echo written
                          {"while kill -0 $PPID; do sleep 0.2; done" if is_killed else ""}""")
    assert job.stdout.readline() == "written\n"
    if is_killed:
        wait_until_saved(results, {"table": b"row\n", "other": b"again\n", "log": b"new\n"})
        kill_job(store, job)
        run_attempt("", 0)
    else:
        wait_for_exit(job)
    [kept] = results.glob(".mayfly-partial/*-replaced/*")
    assert (kept.name, kept.read_text()) == ("table", "table other\n")
    assert (results / "table").read_text() == "row\n"
    lines = read_report(report)
    assert {path for path, line in lines.items() if "warning" in line} == {"table"}
    assert str(kept) in lines["table"]["warning"]


def test_restart_keeps_an_earlier_result_that_equals_the_appended_one(store, run_attempt, tmp_path):
    run_attempt("table", 1)
    job = store.spawn_cli("run", *store.get_options(2), *get_job_options(tmp_path),
                          *ALLOW_TABLE, "--", "sh",
                          "-ec", f"""cd $MAYFLY_ROOT; mkdir results; {CREATE_TABLE}
                          echo table >> results/table
                          echo > state/second; while kill -0 $PPID; do sleep 0.2; done""")
    wait_until((tmp_path / "state/second").exists)
    kill_job(store, job)
    run_attempt("", 0)
    [kept] = tmp_path.glob("results/.mayfly-partial/*-replaced/table")
    assert kept.read_text() == (tmp_path / "results/table").read_text() == "table\n"


@pytest.mark.parametrize("command, contents", [
    ("touch table", "table\n"), ("printf 2 | dd of=table bs=1 seek=1 conv=notrunc", "t2ble\n")])
def test_resumed_job_that_updates_a_result_keeps_the_earlier_one(store, run_attempt, tmp_path,
                                                                 command, contents):
    run_attempt("table", 1)
    store.run_job(2, *get_job_options(tmp_path), "--", "sh", "-ec",
                  f"cd $MAYFLY_ROOT; mkdir results; cd results; {command}")
    assert (tmp_path / "results/table").read_text() == contents


@pytest.mark.parametrize("options", [[], ["--write-behind"]])
def test_resumed_job_destroys_a_result_only_by_a_truncating_open(store, run_attempt, tmp_path,
                                                                 options):
    run_attempt("plain exclusive both truncated", 1)
    store.run_job(2, *get_job_options(tmp_path), *options, "--", sys.executable, "-c", """
import os
os.chdir(os.environ["MAYFLY_ROOT"])
os.mkdir("results")
for name, flags in [("plain", 0), ("exclusive", os.O_EXCL), ("both", os.O_EXCL | os.O_TRUNC),
                    ("truncated", os.O_TRUNC)]:
    os.close(os.open(f"results/{name}", os.O_WRONLY | os.O_CREAT | flags))""")
    kept = tmp_path.glob("results/.mayfly-partial/*-replaced/*")
    assert sorted(path.name for path in kept) == ["both", "exclusive"]
    assert (tmp_path / "results/plain").read_text() == "plain exclusive both truncated\n"


@pytest.mark.parametrize("has_commit", [True, False])
def test_report_has_a_finished_job_that_has_recorded_no_report_path(store, run_attempt, report,
                                                                    tmp_path, has_commit):
    """Version 0.1.0 left such a control directory."""
    if has_commit:
        run_attempt("a", 0)
    else:
        store.run_job(2, *get_job_options(tmp_path), "--", "sh", "-ec",
                      "cd $MAYFLY_ROOT; mkdir results; echo > results/a; exit 1", expected_code=1)
        (tmp_path / "report.carried-index").unlink()
    (tmp_path / "state/.mayfly-checkpoint/results.jsonl").unlink(missing_ok=True)
    manifest = tmp_path / "state/.mayfly-checkpoint/manifest.jsonl"
    records = [json.loads(line) for line in manifest.read_text().splitlines()]
    del records[-1]["report"]
    manifest.write_text("".join(json.dumps(record) + "\n" for record in records))
    run_attempt("b", 0)
    assert list_verified_files(report) == ["a", "b"]


def test_report_has_the_files_of_a_recovery_with_another_report(store, run_attempt, report,
                                                                tmp_path):
    job = store.spawn_cli("run", *store.get_options(2), *get_job_options(tmp_path), "--", "sh",
                          "-ec", """cd $MAYFLY_ROOT; mkdir results state; echo > results/a
                          echo > state/done; while kill -0 $PPID; do sleep 0.2; done""")
    wait_until((tmp_path / "state/done").exists)
    kill_job(store, job)
    store.run_cli("recover", tmp_path / "results", "--report", tmp_path / "recovered")
    run_attempt("b", 0)
    assert list_verified_files(report) == ["a", "b"]


@pytest.mark.parametrize("is_killed", [False, True])
def test_report_has_an_attempt_whose_reports_were_deleted(store, run_attempt, report, tmp_path,
                                                          is_killed):
    if is_killed:
        job = store.spawn_cli("run", *store.get_options(2), *get_job_options(tmp_path), "--", "sh",
                              "-ec", """cd $MAYFLY_ROOT; mkdir results state; echo > results/a
                              echo > state/done; while kill -0 $PPID; do sleep 0.2; done""")
        wait_until((tmp_path / "state/done").exists)
        kill_job(store, job)
        store.run_cli("recover", tmp_path / "results")
    else:
        run_attempt("a", 1)
    for path in tmp_path.glob("report*"):
        path.unlink()
    run_attempt("b", 0)
    assert list_verified_files(report) == ["a", "b"]
    store.run_cli("verify", report)


def test_earlier_reports_in_the_checkpoint_directory_are_not_restored(run_attempt, tmp_path):
    (tmp_path / "state").mkdir()
    for name in "abc":
        run_attempt(name, 0, "--report", tmp_path / "state/report")
    assert list_verified_files(tmp_path / "state/report") == ["a", "b", "c"]


def test_outdated_result_list_does_not_override_a_report(store, run_attempt, report, tmp_path):
    run_attempt("a", 1)
    result_list = tmp_path / "state/.mayfly-checkpoint/results.jsonl"
    outdated_lines = result_list.read_text()
    run_attempt("a b", 1)
    result_list.write_text(outdated_lines)
    leftover = result_list.with_name(".mayfly-report-host-1.tmp")
    leftover.touch()
    run_attempt("c", 0)
    store.run_cli("verify", report)
    assert not leftover.exists()


def test_earlier_report_does_not_override_an_attempt_without_one(store, run_attempt, report,
                                                                 tmp_path):
    run_attempt("a", 1)
    store.run_job(2, "--stage-out", "/results", tmp_path / "results", "--checkpoint", "/state",
                  tmp_path / "state", "--", "sh", "-ec",
                  "cd $MAYFLY_ROOT; mkdir results; echo again > results/a")
    run_attempt("b", 0)
    assert list_verified_files(report) == ["a", "b"]
    store.run_cli("verify", report)


def test_older_report_does_not_replace_a_deleted_one(store, run_attempt, report, tmp_path):
    run_attempt("a", 1)
    run_attempt("a b", 1, "--report", tmp_path / "deleted")
    for path in tmp_path.glob("deleted*"):
        path.unlink()
    run_attempt("c", 0)
    assert list_verified_files(report) == ["a", "b", "c"]
    store.run_cli("verify", report)


def test_finished_job_with_an_empty_subdirectory_is_not_carried(store, report, tmp_path):
    def run_script(script, exit_code=0):
        store.run_job(2, *get_job_options(tmp_path), "--", "sh", "-ec",
                      f"cd $MAYFLY_ROOT; mkdir -p results state/rank0; {script}",
                      expected_code=exit_code)
        return list_verified_files(report)

    run_script("echo | tee results/a state/rank0/part; exit 1", 1)
    assert run_script("echo > results/b; rm state/rank0/part") == ["a", "b"]
    assert run_script("echo > results/c") == ["c"]
    assert run_script("echo > results/d; exit 1", 1) == ["d"]
    assert run_script("echo > results/e") == ["d", "e"]


@pytest.mark.parametrize("job_id, restart_count, expected", [
    ("7", "2", ["a", "b"]), ("7", "1", ["b"]), ("8", "2", ["b"])])
def test_only_a_requeued_job_that_has_emptied_its_checkpoint_keeps_its_report(
        store, run_attempt, report, tmp_path, job_id, restart_count, expected):
    def run_script(script, job_id, restart_count):
        store.environment |= {"SLURM_JOB_ID": job_id, "SLURM_RESTART_COUNT": restart_count}
        store.run_job(2, *get_job_options(tmp_path), "--", "sh", "-ec",
                      f"cd $MAYFLY_ROOT; mkdir results; {script}")

    run_attempt("a", 1)
    run_script("rm state/done", "7", "1")
    run_script("echo > results/b", job_id, restart_count)
    assert list_verified_files(report) == expected
    store.run_cli("verify", report)


def test_job_that_records_its_progress_with_directories_is_carried(store, run_attempt, report,
                                                                   tmp_path):
    store.run_job(2, *get_job_options(tmp_path), "--", "sh", "-ec",
                  "cd $MAYFLY_ROOT; mkdir -p results state/step1; echo > results/a")
    run_attempt("b", 0)
    assert list_verified_files(report) == ["a", "b"]


def make_stage_out_script(directory, store_path, archive_path):
    """Saves two versions of ten results. A pass can find some in the store, but hardly all."""
    return f"""cd $MAYFLY_ROOT; mkdir -p results/sub state
               for name in $(seq 0 9) $(seq 0 9); do
                 echo $name $(date +%N) > results/sub/$name
                 {BIN_DIRECTORY}/mayfly stage-out {store_path} {directory / archive_path} 2>&1
                 rm results/sub/$name
               done > /dev/null; rm {directory}/results/sub/9; echo 1 > state/done"""


@pytest.mark.parametrize("is_killed, store_path, archive_path", [
    (True, "/results", "results"), (False, "/results/sub", "results/sub"), (False, "/", ".")])
def test_report_has_a_result_that_was_staged_out_and_removed(store, run_attempt, report, tmp_path,
                                                             is_killed, store_path, archive_path):
    store.run_job(2, *get_job_options(tmp_path), "--", "sh", "-ec", """cd $MAYFLY_ROOT
                  mkdir -p results/sub state; echo | tee results/sub/0 state/done; exit 1""",
                  expected_code=1)
    script = make_stage_out_script(tmp_path, f"--exclude /state {store_path}", archive_path)
    ending = "while kill -0 $PPID; do sleep 0.2; done" if is_killed else "exit 1"
    job = store.spawn_cli("run", *store.get_options(2), *get_job_options(tmp_path),
                          "--checkpoint-marker", "done", "--", "sh", "-ec", f"{script}; {ending}")
    if is_killed:
        wait_until(lambda: (tmp_path / "state/done").read_text() == "1\n", 120)
        kill_job(store, job)
    else:
        wait_for_exit(job, 1)
    run_attempt("b", 0)
    # A pass may have saved the last file, which the restart then publishes again.
    assert {*list_verified_files(report), "sub/9"} == {"b", *(f"sub/{name}" for name in range(10))}
    store.run_cli("verify", report)


def test_report_of_an_unrelated_job_is_not_carried(store, run_attempt, report, tmp_path):
    run_attempt("a", 0)
    store.run_job(2, "--stage-out", "/", tmp_path / "results", "--report", report,
                  "--", "sh", "-c", 'echo > "$MAYFLY_ROOT/unrelated"')
    run_attempt("b", 0)
    assert list_verified_files(report) == ["a", "b"]


@pytest.mark.parametrize("exit_code, expected", [(1, ["a", "b"]), (0, ["b"])])
def test_job_without_a_report_or_a_commit_is_carried_only_if_it_failed(store, run_attempt, report,
                                                                       tmp_path, exit_code,
                                                                       expected):
    store.run_job(2, "--stage-out", "/results", tmp_path / "results", "--checkpoint", "/state",
                  tmp_path / "state", "--", "sh", "-ec", f"""cd $MAYFLY_ROOT; mkdir results
                  echo | tee results/a results/deleted; exit {exit_code}""",
                  expected_code=exit_code)
    (tmp_path / "results/deleted").unlink()
    run_attempt("b", 0)
    assert list_verified_files(report) == expected
    store.run_cli("verify", report)


@pytest.mark.parametrize("first_report", ["report", "first_report"])
def test_finished_job_does_not_get_the_report_of_another_job(store, run_attempt, report, tmp_path,
                                                             first_report):
    run_attempt("", 0, "--report", tmp_path / first_report)
    store.run_job(2, "--stage-out", "/", tmp_path / "other", "--report", report, "--", "sh", "-ec",
                  "echo > $MAYFLY_ROOT/other")
    run_attempt("", 0)
    assert list_verified_files(report) == []


@pytest.mark.parametrize("lost_file", [None, "results.jsonl"])
def test_report_omits_a_failed_job_with_another_checkpoint(store, run_attempt, report, tmp_path,
                                                           lost_file):
    run_attempt("a", 1)
    run_attempt("b", 1)
    if lost_file:
        (tmp_path / "state/.mayfly-checkpoint" / lost_file).unlink()
    store.run_job(2, *get_job_options(tmp_path / "other"), "--report", report, "--", "sh", "-ec",
                  "cd $MAYFLY_ROOT; mkdir results state; echo | tee results/other state/a; false",
                  expected_code=1)
    run_attempt("c", 0)
    assert list_verified_files(report) == ["a", "b", "c"]
    store.run_job(2, *get_job_options(tmp_path / "other"), "--report", report, "--", "sh", "-ec",
                  "mkdir $MAYFLY_ROOT/results")
    assert list_verified_files(report) == ["other"]


def test_report_has_an_attempt_that_ended_in_a_full_archive(store, archive):  # noqa: F811
    options = [*get_job_options(archive), "--checkpoint-marker", "done",
               "--archive-timeout", "1s", "--", "sh", "-c"]
    store.run_job(2, *options, f"""cd $MAYFLY_ROOT; mkdir results state
                  echo | tee $(seq -f results/%g 100); echo > state/done
                  until test -e {archive}/state/done; do sleep 0.05; done
                  cat /dev/zero > {archive}/filler; exit 1""", expected_code=123)
    (archive / "filler").unlink()
    store.run_job(2, *options, "mkdir $MAYFLY_ROOT/results")
    assert sorted(map(int, read_report(archive / "report"))) == list(range(1, 101))
    assert not list(archive.rglob("*.precopy"))
