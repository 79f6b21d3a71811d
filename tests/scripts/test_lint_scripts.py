"""The scripts that batch sources, run clang-tidy and check includes report what they must."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from scripts.source_batches import REPOSITORY_DIRECTORY, make_batches

LOCAL_CONSTANT = "namespace {\nconstexpr int kLimit = 1;\n}  // namespace\n"
LOCAL_FUNCTION = "namespace {\nstd::map<int, Key>\nget_keys(int count) {}\n}  // namespace\n"
USED_IMPORT = "namespace outer {\nstruct Item {};\n}\nusing outer::Item;\nItem first_item;\n"


@pytest.fixture
def repository(tmp_path):
    shutil.copytree(REPOSITORY_DIRECTORY / "scripts", tmp_path / "scripts")
    shutil.copy(REPOSITORY_DIRECTORY / ".clang-tidy", tmp_path)
    return tmp_path


def write_sources(directory, texts):
    paths = [directory / f"source{index}.cc" for index in range(len(texts))]
    for path, text in zip(paths, texts):
        path.write_text(text)
    return paths


def run_script(repository, name, *arguments):
    return subprocess.run([sys.executable, repository / "scripts" / name, *arguments],
                          stdout=subprocess.PIPE, text=True)


@pytest.mark.parametrize("texts, batch_count", [
    ([LOCAL_CONSTANT, LOCAL_FUNCTION], 1),
    ([LOCAL_CONSTANT, "int limit = other.kLimit;  // kLimit\n"], 1),
    ([LOCAL_CONSTANT, LOCAL_CONSTANT], 2),
    ([LOCAL_FUNCTION, "auto keys = get_keys(2);\n"], 2),
    (["#define LIMIT 1\n", LOCAL_FUNCTION], 2),
])
def test_sources_that_affect_each_other_get_separate_batches(tmp_path, texts, batch_count):
    assert len(make_batches(write_sources(tmp_path, texts))) == batch_count


@pytest.mark.parametrize("text, check", [
    ("#include <cstddef>\nint second_count;\n", None),
    ("int SecondCount;\n", "readability-identifier-naming"),
    ("#include <cstddef>\n#include <cstddef>\n", "readability-duplicate-include"),
    ("#include <cstddef>\nusing std::byte;\n", "misc-unused-using-decls"),
])
def test_clang_tidy_reports_a_finding_in_a_batch(repository, text, check):
    paths = write_sources(repository, ["#include <cstddef>\n" + USED_IMPORT, text])
    (repository / "compile_commands.json").write_text(json.dumps([
        {"directory": str(repository), "file": str(path),
         "command": f"clang++ -std=c++20 -o {path}.o -c {path}"} for path in paths]))
    result = run_script(repository, "run_clang_tidy.py", f"--build-directory={repository}",
                        "--jobs=1", *paths)
    if check:
        assert result.returncode == 1 and f"{paths[1]}:" in result.stdout and check in result.stdout
    else:
        assert (result.returncode, result.stdout) == (0, "")


def test_library_may_include_only_what_it_links(repository):
    for name, dependency, header in [("base", "", "fs/file.h"), ("rpc", "mayfly_base", "rpc/a.h"),
                                     ("fs", "mayfly_rpc", "base/result.h")]:
        directory = Path(repository, "src", name)
        directory.mkdir(parents=True)
        (directory / "CMakeLists.txt").write_text(f"mayfly_add_library({name} {dependency})\n")
        write_sources(directory, [f'#include "{header}"\n'])
    result = run_script(repository, "check_includes.py")
    assert result.returncode == 1
    assert result.stdout.endswith("the library base may not include fs/file.h\n")
    assert result.stdout.count("\n") == 1
