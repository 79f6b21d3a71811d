"""A resumed job finds the results of its earlier attempts under their names in the store."""

import gzip
import os
import signal
import sqlite3
import sys
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.manual_daemons import wait_until_ready
from support.precopies import kill_job
from support.s3 import create_client, list_keys, read_object
from support.staging import read_report
from support.system import BIN_DIRECTORY

PROGRAM = Path(__file__).with_name("restored_results_program.py")
HEADER_SCRIPT = "[ -f a/rows ] || { mkdir -p a; echo header > a/rows; }; echo $TEXT >> a/rows"
COMMIT_SCRIPT = """cd "$MAYFLY_ROOT"; mkdir -p state; echo $TEXT > state/DONE
until grep -qsx $TEXT "$ARCHIVE/state/DONE"; do sleep 0.05; done"""


@pytest.fixture
def run_attempt(store, tmp_path):
    """Returns a function that runs `script` in the results directory with the variable TEXT,
    commits, and returns the job's standard error. `ending` is "kill" or the expected exit code."""
    def run_job(script, text, ending=0, options=(), prologue=""):
        script = f"""set -e; TEXT={text} ARCHIVE={tmp_path}
        {prologue}
        mkdir "$MAYFLY_ROOT/results"; cd "$MAYFLY_ROOT/results"
        {script}
        {COMMIT_SCRIPT}"""
        job = store.spawn_cli(
            "run", *store.get_options(2), "--stage-out", "/results", tmp_path / "results", *options,
            "--checkpoint", "/state", tmp_path / "state", "--checkpoint-marker", "DONE", "--report",
            tmp_path / "report", "--", "bash", "-c",
            script + ("\necho ready; sleep 300" if ending == "kill" else ""))
        if ending == "kill":
            assert job.stdout.readline() == "ready\n"
            return kill_job(store, job)
        _, errors = job.communicate(timeout=120)
        assert job.returncode == ending, errors
        store.run_cli("verify", tmp_path / "report", expected_code=0 if ending == 0 else 1)
        return errors
    return run_job


def read_words(tmp_path, path):
    return (tmp_path / "results" / path).read_text().split()


@pytest.mark.parametrize("options", [[], ["--no-preload"], ["--write-behind"]],
                         ids=["preload", "fuse", "write_behind"])
def test_libraries_and_scripts_continue_their_files(run_attempt, tmp_path, options):
    script = f"{HEADER_SCRIPT}; MAYFLY_FAST_PATHS=always {sys.executable} {PROGRAM} $TEXT"
    run_attempt(script, "1", "kill", options)
    for text in "23":
        assert "warning" not in run_attempt(script, text, 0, options)
    results = tmp_path / "results"
    assert read_words(tmp_path, "a/rows") == ["header", "1", "2", "3"]
    assert zipfile.ZipFile(results / "members.zip").namelist() == ["1", "2", "3"]
    assert sqlite3.connect(results / "rows.db").execute("select * from rows").fetchall() == [
        ("1",), ("2",), ("3",)]
    assert not (results / ".mayfly-partial").exists()


@pytest.mark.parametrize("options", [[], ["--write-behind"]], ids=["preload", "write_behind"])
def test_announced_creates_continue_or_replace_results(run_attempt, tmp_path, options):
    """After 16 creates of a process, the library adds O_EXCL to the following ones."""
    script = """for index in {1..20}; do echo $TEXT > replaced$index; done
                echo $TEXT >> appended"""
    run_attempt(script, "1", 0, options)
    assert "warning" not in run_attempt(script, "2", 0, options)
    assert read_words(tmp_path, "appended") == ["1", "2"]
    assert read_words(tmp_path, "replaced20") == ["2"]


def test_truncating_create_may_replace_a_longer_result(run_attempt, tmp_path):
    script = f"""echo $TEXT > status.tmp
                 {sys.executable} -I -c 'import os; os.replace("status.tmp", "status")'"""
    for text in ("running", "done"):
        run_attempt(script, text)
    assert read_words(tmp_path, "status") == ["done"]


def test_renamed_and_compressed_files_have_all_rows_and_do_not_return(run_attempt, tmp_path):
    append = "mkdir -p part; for name in rows packed part/rows; do echo $TEXT >> $name; done"
    run_attempt(append, "1", "kill")
    run_attempt(f"{append}; mv rows rows.csv; gzip packed; mv part whole", "2")
    run_attempt(f"[ ! -e rows -a ! -e packed -a ! -e part ]; {append.replace('>>', '>')}", "3")
    assert read_words(tmp_path, "rows.csv") == read_words(tmp_path, "whole/rows") == ["1", "2"]
    assert gzip.decompress((tmp_path / "results/packed.gz").read_bytes()) == b"1\n2\n"
    run_attempt(append, "4")
    for path in "rows", "packed", "part/rows":
        assert read_words(tmp_path, path) == ["3", "4"]


@pytest.mark.parametrize("removal", ["rm -f a/rows", "rm -rf a", "mkdir a; :> a/rows; rm a/rows"])
def test_removed_result_does_not_return(run_attempt, tmp_path, removal):
    run_attempt(HEADER_SCRIPT, "1")
    run_attempt(f"{removal}; {HEADER_SCRIPT}", "2")
    assert read_words(tmp_path, "a/rows") == ["header", "2"]


def test_glob_removes_earlier_results_and_keeps_the_others(run_attempt, tmp_path):
    script = "rm -f *.csv; echo $TEXT >> rows.csv; echo $TEXT >> log"
    run_attempt(f"{script}; echo read > read; echo $TEXT > copied", "1")
    assert "warning" not in run_attempt(f"{script}; cat read; cp read copied", "2")
    assert read_words(tmp_path, "rows.csv") == ["2"]
    assert read_words(tmp_path, "log") == ["1", "2"]
    assert read_words(tmp_path, "copied") == ["read"]


@pytest.mark.parametrize("options", [[], ["--no-preload"]], ids=["preload", "fuse"])
def test_listing_copies_no_data(run_attempt, tmp_path, options):
    """At the bandwidth of the second attempt, one copy of the results would take 120 s."""
    run_attempt("mkdir -p a/b; head -c 4M /dev/urandom | tee a/b/x a/y > z", "1", 0, options)
    paths = ["a/b/x", "a/y", "z"]
    inodes = [(tmp_path / "results" / path).stat().st_ino for path in paths]
    run_attempt(f"find . -type f -size 4096k -printf '%P\\n' > {tmp_path}/listing", "2", 0,
                [*options, "--archive-bandwidth", "100K"])
    assert sorted((tmp_path / "listing").read_text().split()) == paths
    assert [(tmp_path / "results" / path).stat().st_ino for path in paths] == inodes
    assert sorted(read_report(tmp_path / "report")) == paths


def test_directory_is_renamed_and_removed_with_its_earlier_results(run_attempt, tmp_path):
    run_attempt("mkdir -p a/b c d; echo 1 | tee a/b/x c/x > d/x", "1")
    run_attempt("""mv a moved; if rmdir c; then false; fi
                mkdir d new; if mv -T new d; then false; fi""", "2")
    assert read_words(tmp_path, "moved/b/x") == ["1"]
    run_attempt("[ ! -e a -a -f moved/b/x -a -f c/x -a -f d/x ]", "3")


def test_result_that_has_its_name_again_is_restored(run_attempt, tmp_path):
    run_attempt("mkdir a; echo 1 > a/kept; echo 2 > a/removed; echo 3 > file", "1")
    run_attempt("mv file old; mv old file; mv a b; rm b/removed; mv b a", "2")
    run_attempt("[ -f file -a -f a/kept -a ! -e a/removed ]", "3")


def test_result_that_returns_to_its_name_replaces_a_staged_out_file(run_attempt, tmp_path):
    run_attempt("echo 1 > file", "1")
    run_attempt(f"""mv file ../old; echo 2 > file
                {BIN_DIRECTORY}/mayfly stage-out /results {tmp_path}/results
                mv ../old file""", "2")
    assert read_words(tmp_path, "file") == ["1"]


@pytest.mark.parametrize("ending", [0, "kill"])
def test_result_that_returns_with_its_size_and_mtime_is_restored(run_attempt, tmp_path, ending):
    run_attempt("mkdir todo copied; echo 1 > todo/task; echo 2 > packed; echo 3 > copied/file", "1")
    run_attempt("mkdir doing; mv todo/task doing/", "2", ending)
    run_attempt("""mkdir -p todo; mv doing/task todo/; gzip packed; gunzip packed.gz
                cp -a copied temporary; rm -r copied; mv temporary copied""", "3", ending)
    run_attempt(f"find . -type f > {tmp_path}/listing", "4")
    assert sorted((tmp_path / "listing").read_text().split()) == [
        "./copied/file", "./packed", "./todo/task"]


def test_removal_and_rename_count_from_the_next_commit(run_attempt, tmp_path):
    """The copy of the renamed file would take 40 s."""
    run_attempt("mkdir volumes; head -c 4M /dev/urandom > volumes/first; touch early late", "1")
    run_attempt(f"""rm early; (TEXT=2; {COMMIT_SCRIPT})
                rm late; mv volumes done; echo ready; sleep 300""", "3", "kill",
                ["--archive-bandwidth", "100K"])
    run_attempt(f"find . -type f > {tmp_path}/listing", "3")
    assert sorted((tmp_path / "listing").read_text().split()) == ["./late", "./volumes/first"]


@pytest.mark.parametrize("options", [[], ["--no-preload"]], ids=["preload", "fuse"])
def test_creating_calls_restore_their_ancestors_and_sources(run_attempt, tmp_path, options):
    run_attempt("mkdir a b c d; echo 1 | tee a/f b/f c/f > d/f", "1", 0, options)
    run_attempt(f"""echo 2 > a/new; mkdir b/new d/d old
                {sys.executable} -I -c 'import os; os.rename("c", "old/c")'""", "2", 0, options)
    assert read_words(tmp_path, "a/new") == ["2"]
    assert read_words(tmp_path, "old/c/f") == ["1"]


def test_restoration_keeps_the_times_of_a_directory(run_attempt, tmp_path):
    run_attempt("mkdir volumes; echo 1 > volumes/file", "1")
    mtime_ns = (tmp_path / "results/volumes").stat().st_mtime_ns
    run_attempt(f"tar cf {tmp_path}/volumes.tar volumes", "2")
    assert (tmp_path / "results/volumes").stat().st_mtime_ns == mtime_ns


def test_rotation_and_editing_of_results_need_no_warning(run_attempt, tmp_path):
    run_attempt("echo first line > log; echo old > table", "1")
    assert "warning" not in run_attempt("mv log log.1; echo 2 >> log; sed -i s/old/new/ table", "2")
    assert read_words(tmp_path, "log.1") == ["first", "line"]
    assert read_words(tmp_path, "log") == ["2"]
    assert read_words(tmp_path, "table") == ["new"]
    assert not (tmp_path / "results/.mayfly-partial").exists()


@pytest.mark.parametrize("options", [[], ["--no-preload"]], ids=["preload", "fuse"])
def test_listed_stage_out_directory_is_created_once(run_attempt, tmp_path, options):
    run_attempt("echo 1 > file", "1")
    prologue = 'cd "$MAYFLY_ROOT"; [ "$(echo r*)" = results ]'
    run_attempt("[ -f file ]; if mkdir ../results; then false; fi", "2", 0, options, prologue)


def test_continuation_of_a_version_with_two_names_is_partial(run_attempt, tmp_path):
    """A recovery publishes such a pair if the job was killed just after it had moved the file."""
    run_attempt("mkdir part whole; echo 1 > part/rows; cp -p part/rows whole", "1")
    run_attempt("echo 2 >> part/rows", "2", 123)
    assert read_words(tmp_path, "part/rows") == ["1"]


def test_calls_that_create_names_anew_restore_nothing(run_attempt, tmp_path):
    script = """mkdir a ../step; echo $TEXT > a/truncated; (set -C; echo $TEXT > ../step/part)
    mv ../step step; echo $TEXT > ../new; mv ../new moved"""
    run_attempt(f"{script}; echo 1 > untouched", "1")
    inode = (tmp_path / "results/untouched").stat().st_ino
    run_attempt(f"{script}; ls -R > /dev/null", "2")
    for path in "a/truncated", "step/part", "moved":
        assert read_words(tmp_path, path) == ["2"]
    assert (tmp_path / "results/untouched").stat().st_ino == inode


def test_other_files_of_the_archive_stay_invisible(run_attempt, tmp_path):
    run_attempt("echo 1 > own; echo 1 > excluded", "1")
    (tmp_path / "results/foreign").write_text("foreign")
    run_attempt("[ -f own -a ! -e foreign -a ! -e excluded ]", "2", 0, ["--exclude", "excluded"])


def test_renamed_result_arrives_before_its_source_is_replaced(run_attempt, tmp_path):
    contents = os.urandom(8 << 20)
    (tmp_path / "input").write_bytes(contents)
    run_attempt(f"cp {tmp_path}/input data", "1")
    run_attempt(f"""mv data ../old; echo new > data
                {BIN_DIRECTORY}/mayfly stage-out /results {tmp_path}/results
                cmp ../old {tmp_path}/input""", "2", 0, ["--archive-bandwidth", "4M"])
    assert read_words(tmp_path, "data") == ["new"]


def test_result_that_was_open_at_the_commit_is_continued_as_partial(run_attempt, tmp_path):
    run_attempt(f"{HEADER_SCRIPT}; exec 3>> a/rows; echo open >&3; sync a/rows", "1", "kill")
    run_attempt(HEADER_SCRIPT, "2", 123)
    saved_path = Path(read_report(tmp_path / "report")["a/rows"]["saved_path"])
    assert saved_path.read_text().split() == ["header", "1", "open", "2"]


def test_name_that_is_chosen_from_a_listing_replaces_no_result(run_attempt, tmp_path):
    script = "count=$(ls | wc -l); echo $TEXT > part-$count"
    run_attempt(script, "1")
    run_attempt(script, "2")
    assert read_words(tmp_path, "part-0") == ["1"]
    assert read_words(tmp_path, "part-1") == ["2"]


def test_result_that_a_glob_should_have_removed_is_not_found(run_attempt, tmp_path):
    script = "rm -f *.out; [ -f a.out ] || echo $TEXT > a.out"
    run_attempt(script, "1")
    run_attempt(script, "2")
    assert read_words(tmp_path, "a.out") == ["2"]


def test_restarted_node_restores_results(store, run_attempt, tmp_path):
    run_attempt(HEADER_SCRIPT, "1")
    job = store.spawn_cli(
        "run", *store.get_options(3), "--stage-out", "/results", tmp_path / "results",
        "--checkpoint", "/state", tmp_path / "state", "--", "sh", "-c",
        f"echo ready; until [ -e {tmp_path}/finished ]; do sleep 0.05; done")
    assert job.stdout.readline() == "ready\n"
    os.kill(store.get_node(2)["supervisor_pid"], signal.SIGKILL)
    store.wait_until_protected(2)
    wait_until_ready(store.spawn_cli(
        "daemon", *store.get_options(3), "--rank=2", "--rendezvous", store.get_node(0)["address"],
        "--secret-file", store.state_directory / "store.key"))
    store.wait_until_protected(3)
    assert "results" in os.listdir(store.get_node(2)["mount"])
    assert Path(store.get_node(2)["mount"], "results/a/rows").read_text() == "header\n1\n"
    (tmp_path / "finished").touch()
    assert job.wait(timeout=120) == 0


def test_each_node_lists_results_through_s3_and_the_mount(store, run_attempt, tmp_path):
    run_attempt("mkdir a b; for name in {100..199}; do echo $name | tee a/$name > b/$name; done",
                "1")
    job = store.spawn_cli(
        "run", *store.get_options(3), "--stage-out", "/results", tmp_path / "results",
        "--checkpoint", "/state", tmp_path / "state", "--", "sh", "-c",
        f"echo ready; until [ -e {tmp_path}/finished ]; do sleep 0.05; done")
    assert job.stdout.readline() == "ready\n"
    names = [str(index) for index in range(100, 200)]
    directories = [Path(store.get_node(rank)["mount"], "results/a") for rank in range(3)]
    (directories[0] / names.pop()).unlink()
    with ThreadPoolExecutor() as pool:
        assert [sorted(listing) for listing in pool.map(os.listdir, directories)] == [names] * 3
    client = create_client(store, 1)
    keys, _ = list_keys(client, "results", Prefix="b/")
    assert keys == [f"b/{index}" for index in range(100, 200)]
    assert read_object(client, "results", "b/150") == b"150\n"
    (tmp_path / "finished").touch()
    assert job.wait(timeout=120) == 0


def test_thread_finds_a_result_while_the_main_thread_creates_an_equal_name(run_attempt, tmp_path):
    """The main thread's `open` with O_CREAT and O_TRUNC blocks until the FIFO has a reader."""
    os.mkfifo(tmp_path / "volume")
    (tmp_path / "program.py").write_text(f"""
import os, threading, time
from pathlib import Path
def probe_result():
    call = Path(f"/proc/self/task/{{os.getpid()}}/syscall")
    while hex(os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_CLOEXEC) not in call.read_text().split():
        time.sleep(0.01)
    Path("found").write_text(str(os.path.exists("volume")))
    open("{tmp_path}/volume").close()
threading.Thread(target=probe_result).start()
open("{tmp_path}/volume", "w").close()""")
    run_attempt("echo 1 > volume", "1")
    run_attempt(f"MAYFLY_FAST_PATHS=always {sys.executable} -I {tmp_path}/program.py", "2")
    assert read_words(tmp_path, "found") == ["True"]
