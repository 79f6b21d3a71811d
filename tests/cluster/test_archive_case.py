"""Stage-out to an archive that ignores case, as an SMB share does."""

import subprocess

import pytest

from support.precopies import read_contents, write_contents
from support.staging import read_failures

# Converts everything after "/folding/" in a path to lower case.
FOLDING_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <ctype.h>
#include <dlfcn.h>
#include <string.h>
static const char *fold_path(const char *path, char *buffer) {
  if (!path || !strstr(path, "/folding/")) return path;
  for (char *next = strstr(strcpy(buffer, path), "/folding/"); *next; ++next)
    *next = tolower(*next);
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


@pytest.mark.parametrize("kind", ["two_stage_outs", "checkpoint"])
def test_other_collisions_fail_the_job(request, store, archive, kind):
    options = (["--checkpoint", "/a", archive] if kind == "checkpoint" else
               ["--stage-out", "/a/Dark", archive, "--stage-out", "/a/dark", archive])
    script = 'mkdir "$MAYFLY_ROOT/a"; cd "$MAYFLY_ROOT/a"; echo 1 > Dark; echo 2 > dark'
    exit_code = store.run_job(2, *options, "--", "sh", "-c", script, expected_code=None).returncode
    assert exit_code in (0, 123)
    request.applymarker(pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="only the names of one walk are compared"))
    assert exit_code == 123
