"""Stage-out to an archive that ignores case, as an SMB share does."""

import os
import re
import subprocess

import pytest

from support.precopies import kill_job, read_contents, wait_until_saved, write_contents
from support.staging import read_failures
from support.system import wait_until

# Converts everything after "/folding/" in a path to lower case, composes one accented letter, and
# replaces the sharp s with "ss".
FOLDING_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <ctype.h>
#include <dlfcn.h>
#include <string.h>
static const char *fold_path(const char *path, char *buffer) {
  if (!path || !strstr(path, "/folding/")) return path;
  for (char *next = strstr(strcpy(buffer, path), "/folding/"); *next; ++next) {
    if (strncmp(next, "e\xcc\x81", 3) == 0) {
      memmove(next + 2, next + 3, strlen(next + 2));
      memcpy(next, "\xc3\xa9", 2);
    }
    if (strncmp(next, "\xc3\x9f", 2) == 0) memcpy(next, "ss", 2);
    *next = tolower(*next);
  }
  return buffer;
}
#define FOLD(path) fold_path(path, (char[4096]){0})
#define NEXT(name) ((long (*)())dlsym(RTLD_NEXT, #name))
typedef const char *Path;
long open(Path path, int flags, int mode) { return NEXT(open)(FOLD(path), flags, mode); }
long opendir(Path path) { return NEXT(opendir)(FOLD(path)); }
long mkdir(Path path, int mode) { return NEXT(mkdir)(FOLD(path), mode); }
long rmdir(Path path) { return NEXT(rmdir)(FOLD(path)); }
long unlink(Path path) { return NEXT(unlink)(FOLD(path)); }
long rename(Path path, Path new_path) { return NEXT(rename)(FOLD(path), FOLD(new_path)); }
long statx(int directory, Path path, int flags, int mask, void *status) {
  return NEXT(statx)(directory, FOLD(path), flags, mask, status);
}
"""
RESULTS = {"Dark": b"1", "dark": b"2", "Scan/a": b"3", "scan/a": b"4", "other": b"5"}


@pytest.fixture
def archive(store, tmp_path):
    library = tmp_path / "folding.so"
    subprocess.run(["clang-19", "-w", "-shared", "-fPIC", "-x", "c", "-o", library, "-"],
                   input=FOLDING_LIBRARY_SOURCE.encode(), check=True)
    store.environment["LD_PRELOAD"] = str(library)
    return tmp_path / "folding"


def test_job_saves_both_files_whose_names_differ_only_in_case(store, tmp_path, archive):
    write_contents(tmp_path / "input", RESULTS)
    store.run_job(3, "--stage-in", tmp_path / "input", "/out", "--stage-out", "/out", archive,
                  "--report", tmp_path / "report", "--", "true", expected_code=123)
    assert set(map(str.lower, read_failures(tmp_path / "report"))) == {"dark", "scan", "scan/a"}
    saved = [data for path, data in read_contents(archive).items() if ".precopy" not in path]
    assert sorted(saved) == sorted(RESULTS.values())


def test_selected_file_does_not_replace_one_with_another_case(store, tmp_path, archive):
    store.start(2)
    write_contents(store.mounts[0], RESULTS)
    for name, expected_code in [("dark", 0), ("Dark", 1)]:
        (tmp_path / "list").write_text(name)
        store.run_cli("stage-out", "/", archive, "--files-from", tmp_path / "list",
                      expected_code=expected_code)
    assert read_contents(archive) == {"dark": RESULTS["dark"]}


def test_archive_that_tells_the_names_apart_gets_all_of_them(start_store, tmp_path):
    store = start_store(2)
    write_contents(store.mounts[0], RESULTS)
    store.run_cli("stage-out", "/", tmp_path / "archive")
    assert read_contents(tmp_path / "archive") == RESULTS


@pytest.mark.parametrize("ignores_case", [False, True])
@pytest.mark.parametrize("kind", ["two_stage_outs", "two_directories", "checkpoint"])
def test_other_collisions_fail_the_job(store, tmp_path, archive, kind, ignores_case):
    archive = archive if ignores_case else tmp_path / "archive"
    archive.mkdir()
    options = {
        "two_stage_outs": ["--stage-out", "/a/Dark", archive, "--stage-out", "/a/dark", archive],
        "two_directories": ["--stage-out", "/b", archive / "B", "--stage-out", "/c", archive / "b"],
        "checkpoint": ["--checkpoint", "/a", archive],
    }[kind]
    script = """cd "$MAYFLY_ROOT"; mkdir a b c; printf 1 | tee a/Dark > b/file
                printf 2 | tee a/dark > c/file"""
    store.run_job(2, *options, "--", "sh", "-c", script, expected_code=123 if ignores_case else 0)
    assert {b"1", b"2"} <= set(read_contents(archive).values())


def kill_after_precopies(store, archive, results, *options):
    (archive / "out").mkdir(parents=True)
    job = store.spawn_cli("run", *store.get_options(2), *options,
                          "--", "sh", "-c", "echo; while kill -0 $PPID; do sleep 0.2; done")
    job.stdout.readline()
    write_contents(store.get_mounts()[0], results)
    wait_until_saved(archive, results)
    kill_job(store, job)


def test_recovery_keeps_all_files_whose_names_differ_only_in_case(store, archive):
    results = {"a/Dark": b"1", "a/dark": b"2", "a/DARK": b"3", "b/darK": b"4", "a/\u00e9": b"5",
               "b/e\u0301": b"6", "a/ss": b"7", "a/\u00df": b"8", "a/Scan/x": b"9", "a/scan": b"0"}
    kill_after_precopies(store, archive, results, "--stage-out", "/a", archive / "out",
                         "--stage-out", "/b", archive / "out")
    for options in [[], ["--replace"]]:
        result = store.run_cli("recover", archive / "out", *options, expected_code=1)
    precopies = re.findall(r"move the precopy \W*(/\S*\.precopy)", result.stderr)
    assert len(precopies) == 6
    for index, path in enumerate(precopies):
        os.rename(path, archive / f"moved{index}")
    store.run_cli("recover", archive / "out")
    assert set(results.values()) <= set(read_contents(archive).values())


@pytest.mark.parametrize("folds_names", [False, True])
@pytest.mark.parametrize("second_directory", ["a", "b"])
def test_names_with_one_normal_form_fail_the_job(store, tmp_path, archive, second_directory,
                                                 folds_names):
    archive = archive if folds_names else tmp_path / "archive"
    results = {"a/\u00e9": b"1", f"{second_directory}/e\u0301": b"2", "a/ss/x": b"3",
               f"{second_directory}/\u00df/x": b"4", "a/\u00e4": b"5", "b/\u00f6": b"6",
               "a/E\u0301": b"7"}
    write_contents(tmp_path / "input", results)
    store.run_job(2, "--stage-in", tmp_path / "input", "/out", "--stage-out", "/out/a", archive,
                  "--stage-out", "/out/b", archive, "--report", tmp_path / "report",
                  "--", "true", expected_code=123 if folds_names else 0)
    assert not {"\u00e4", "\u00f6"} & set(read_failures(tmp_path / "report"))
    saved = {data for path, data in read_contents(archive).items() if ".precopy" not in path}
    assert saved == set(results.values())


def test_checkpoint_files_with_one_normal_form_fail_the_job(store, archive):
    archive.mkdir()
    script = 'cd "$MAYFLY_ROOT"; mkdir a; printf 1 > a/\u00e9; printf 2 > a/e\u0301'
    store.run_job(2, "--checkpoint", "/a", archive, "--", "sh", "-c", script, expected_code=123)
    assert {b"1", b"2"} <= set(read_contents(archive).values())


@pytest.mark.parametrize("path", ["state/weights", "State/Weights", "state/other"])
def test_result_does_not_replace_a_checkpoint_file(store, archive, path):
    archive.mkdir()
    script = """cd "$MAYFLY_ROOT"; mkdir -p state "out/${0%/*}"
                printf 1 > state/weights; printf 2 > "out/$0" """
    store.run_job(2, "--checkpoint", "/state", archive / "state", "--stage-out", "/out", archive,
                  "--", "sh", "-c", script, path, expected_code=0 if "other" in path else 123)
    contents = read_contents(archive)
    assert contents["state/weights"] == b"1" and b"2" in contents.values()


def test_rename_to_another_case_keeps_a_checkpoint_file(store, archive):
    archive.mkdir()
    options = ["--checkpoint", "/state", archive, "--checkpoint-marker", "done", "--", "sh", "-ec"]
    script = """cd "$MAYFLY_ROOT"; mkdir -p state/Run; cd state
                printf data > Run/weights; printf 1 > done
                until [ -e "$0/done" ]; do sleep 0.05; done
                mv Run run; printf 2 > done"""
    result = store.run_job(2, *options, script, archive, expected_code=None)
    assert result.returncode in (0, 123)
    assert read_contents(archive).get("run/weights") == b"data"


def test_second_restart_reports_a_result_that_was_set_aside(store, tmp_path, archive):
    archive.mkdir()
    options = ["--checkpoint", "/state", tmp_path / "state", "--checkpoint-marker", "done",
               "--stage-out", "/out", archive / "out", "--report", tmp_path / "report"]
    script = """cd "$MAYFLY_ROOT"; mkdir -p out state
                printf 1 > out/Dark; printf 2 > out/dark; echo > state/done
                while kill -0 $PPID; do sleep 0.2; done"""
    job = store.spawn_cli("run", *store.get_options(2), *options, "--", "sh", "-c", script)
    wait_until((tmp_path / "state/done").exists, 120)
    kill_job(store, job)
    for _ in range(2):
        result = store.run_job(2, *options, "--", "true", expected_code=122)
        assert "has the same path in the archive" in result.stderr
    assert {b"1", b"2"} <= set(read_contents(archive).values())
