"""The files that `cmake --install` puts into a prefix."""

import re
import tempfile
from pathlib import Path

import pytest

from support.installation import C_PROGRAM, run_command
from support.system import BIN_DIRECTORY

BUILD_DIRECTORY = BIN_DIRECTORY.parent

CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.20)
project(writer C)
find_package(mayfly 0.1 REQUIRED)
add_executable(with_cmake writer.c)
target_link_libraries(with_cmake mayfly::mayfly)
"""


@pytest.fixture
def moved_prefix():
    with tempfile.TemporaryDirectory() as directory:
        run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", f"{directory}/original")
        yield Path(directory, "original").rename(Path(directory, "moved"))


def test_c_api_links_through_pkg_config_and_cmake(moved_prefix, start_store, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("writer.c").write_text(C_PROGRAM)
    Path("CMakeLists.txt").write_text(CMAKE_PROJECT)
    run_command(
        "cmake", "-GNinja", "-DCMAKE_C_COMPILER=clang-19", f"-Dmayfly_ROOT={moved_prefix}", "."
    )
    run_command("ninja")
    monkeypatch.setenv("PKG_CONFIG_PATH", f"{moved_prefix}/lib/pkgconfig")
    flags = run_command("pkg-config", "--cflags", "--libs", "mayfly").split()
    flags.append(f"-Wl,-rpath,{moved_prefix}/lib")
    run_command("clang-19", "writer.c", "-o", "with_pkg_config", *flags)

    store = start_store()
    for program in ["with_cmake", "with_pkg_config"]:
        run_command(tmp_path / program, store.mounts[0] / program)
        assert (store.mounts[1] / program).read_text() == "slab"


def test_man_page_has_every_subcommand_and_option(moved_prefix):
    groff = ["groff", "-man", "-Tascii", moved_prefix / "share/man/man1/mayfly.1"]
    assert run_command(*groff, "-ww", "-z") == ""
    page = run_command(*groff, "-P-cbou", "-rLL=200n")
    _, *parts = re.split(r"^ +mayfly (\S+)$", page, flags=re.MULTILINE)
    sections = dict(zip(parts[::2], parts[1::2]))

    mayfly = moved_prefix / "bin/mayfly"
    subcommands = re.findall(r"^  (\w\S*)", run_command(mayfly, "--help"), flags=re.MULTILINE)
    assert "run" in subcommands and list(sections) == subcommands
    # A line of a description, which is indented further, may also start with an option's name.
    option_pattern = re.compile(r"^ {1,7}((?:-[^h],)?--[\w-]+)", flags=re.MULTILINE)
    for name, section in sections.items():
        help_text = run_command(mayfly, name, "--help")
        assert option_pattern.findall(section) == option_pattern.findall(help_text) != []


@pytest.mark.parametrize(
    "line, expected",
    [
        ("mayfly stage", ["stage-in", "stage-out"]),
        ("mayfly --state-dir state do", ["doctor", "down"]),
        ("mayfly run --stage-", ["--stage-in", "--stage-out"]),
        ("mayfly down --stage-", []),
        ("mayfly up --launcher ", ["auto", "slurm", "mpi", "mpich", "local"]),
        ("mayfly run --checksum ", ["sha256"]),
        ("mayfly --state-dir ", []),
        ("mayfly run -- program --", []),
    ],
)
def test_bash_completion(moved_prefix, line, expected):
    script = (
        'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1));'
        ' _complete_mayfly mayfly "${@: -1}" "${@: -2:1}"; echo "${COMPREPLY[@]}"'
    )
    completion = moved_prefix / "share/bash-completion/completions/mayfly"
    assert run_command("bash", "-c", script, completion, *line.split(" ")).split() == expected
