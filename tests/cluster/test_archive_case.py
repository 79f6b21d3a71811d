"""Stage-out to an archive that ignores case, as an SMB share does."""

import subprocess

import pytest

from support.precopies import kill_job, read_contents, wait_until_saved, write_contents
from support.staging import read_failures
from support.system import wait_until

# Converts everything after "/folding/" in a path to lower case, and composes one accented letter.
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


def test_recovery_keeps_all_files_whose_names_differ_only_in_case(store, archive):
    archive.mkdir()
    job = store.spawn_cli("run", *store.get_options(2), "--stage-out", "/out", archive / "out",
                          "--", "sh", "-c", "echo; while kill -0 $PPID; do sleep 0.2; done")
    job.stdout.readline()
    results = {"Dark": b"1", "dark": b"2", "DARK": b"3"}
    write_contents(store.get_mounts()[0] / "out", results)
    wait_until_saved(archive, results)
    kill_job(store, job)
    store.run_cli("recover", archive / "out", expected_code=1)
    store.run_cli("recover", archive / "out")
    assert set(results.values()) <= set(read_contents(archive).values())


def test_names_with_one_normal_form_fail_the_job(request, store, tmp_path, archive):
    write_contents(tmp_path / "input", {"\u00e9": b"1", "e\u0301": b"2"})
    result = store.run_job(2, "--stage-in", tmp_path / "input", "/out", "--stage-out", "/out",
                           archive, "--", "true", expected_code=None)
    assert result.returncode in (0, 123)
    request.applymarker(pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="names are compared only by case"))
    assert result.returncode == 123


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


def test_second_restart_reports_a_result_that_was_set_aside(request, store, tmp_path, archive):
    archive.mkdir()
    options = ["--checkpoint", "/state", tmp_path / "state", "--checkpoint-marker", "done",
               "--stage-out", "/out", archive / "out", "--report", tmp_path / "report"]
    script = """cd "$MAYFLY_ROOT"; mkdir -p out state
                printf 1 > out/Dark; printf 2 > out/dark; echo > state/done
                while kill -0 $PPID; do sleep 0.2; done"""
    job = store.spawn_cli("run", *store.get_options(2), *options, "--", "sh", "-c", script)
    wait_until((tmp_path / "state/done").exists, 120)
    kill_job(store, job)
    store.run_job(2, *options, "--", "true", expected_code=122)
    result = store.run_job(2, *options, "--", "sh", "-c", 'mkdir -p "$MAYFLY_ROOT/out"',
                           expected_code=None)
    request.applymarker(pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="only the first recovery sees the collision"))
    assert result.returncode != 0 or "warning" in (tmp_path / "report").read_text()
