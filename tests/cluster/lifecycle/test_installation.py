"""The tarball, the Debian package and a build from a git URL, each outside the checkout."""

import os
import pwd
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.main_job import run_main_job
from support.store import Store
from support.system import BIN_DIRECTORY, REPOSITORY_DIRECTORY
from support.unprivileged import get_unprivileged_prefix

BUILD_DIRECTORY = BIN_DIRECTORY.parent
GLIBC_FLOOR = (2, 34)
SYSTEM_LIBRARIES = {"libc.so.6", "libdl.so.2", "libgcc_s.so.1", "libm.so.6", "libpthread.so.0"}

C_PROGRAM = """
#include <fcntl.h>
#include <mayfly.h>

int main(int argc, char** argv) {
  mayfly_file* file;
  if (argc != 2 || mayfly_open(argv[1], O_CREAT | O_WRONLY, 0644, &file) != 0) return 1;
  return mayfly_pwrite(file, "slab", 4, 0) != 4 || mayfly_close(file) != 0;
}
"""
CMAKE_PROJECT = """
cmake_minimum_required(VERSION 3.20)
project(writer C)
find_package(mayfly 0.1 REQUIRED)
add_executable(with_cmake writer.c)
target_link_libraries(with_cmake mayfly::mayfly)
"""


def run_command(*words, **options):
    """Returns the output of a command that must succeed."""
    result = subprocess.run(
        words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options
    )
    assert result.returncode == 0, result.stdout
    return result.stdout


@pytest.fixture
def work_directory():
    """Unlike `tmp_path`, it is removed after the test, and can be given to another user."""
    with tempfile.TemporaryDirectory() as directory:
        yield Path(directory)


@pytest.fixture
def moved_prefix(work_directory):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", work_directory / "original")
    return (work_directory / "original").rename(work_directory / "moved")


def build_package(generator, directory):
    config = BUILD_DIRECTORY / "CPackConfig.cmake"
    run_command("cpack", "--config", config, "-G", generator, "-B", directory / "packages")
    (package,) = (directory / "packages").glob("mayfly*")
    return package


def run_installed_job(prefix, work_directory, monkeypatch):
    """Runs the main job with the programs and the preload library in `prefix`, without root."""
    monkeypatch.setattr("support.store.BIN_DIRECTORY", prefix / "bin")
    monkeypatch.chdir(work_directory)
    with Store(work_directory / "store") as store:
        store.environment["PATH"] = f"{prefix / 'bin'}:{os.defpath}"
        command_prefix = []
        if os.geteuid() == 0:
            user = pwd.getpwnam("nobody")
            for directory in [work_directory, store.directory]:
                os.chown(directory, user.pw_uid, user.pw_gid)
            (work_directory / "devices").mkdir()
            command_prefix = get_unprivileged_prefix(user, work_directory / "devices")
        script = 'grep --quiet --fixed-strings "$0" /proc/self/maps && exec "$@"'
        preload_check = ["sh", "-c", script, prefix / "lib/libmayfly_preload.so"]
        run_main_job(store, work_directory, worker_prefix=preload_check, prefix=command_prefix)


@pytest.mark.xdist_group("main_job")
def test_moved_tarball_runs_main_job(work_directory, monkeypatch):
    run_command("tar", "-xf", build_package("TGZ", work_directory), cwd=work_directory)
    (prefix,) = work_directory.glob("mayfly-*")
    prefix = prefix.rename(work_directory / "moved")

    binaries = [*prefix.glob("bin/*"), *prefix.glob("lib/**/*.so*")]
    libraries = re.findall(r"(\S+) => (\S+)", run_command("ldd", *binaries))
    external = {name for name, path in libraries if not Path(path).is_relative_to(prefix)}
    assert external == SYSTEM_LIBRARIES
    # The versions that the binaries require, not those that the preload library defines.
    versions = re.findall(r" \d+ GLIBC_(\d+)\.(\d+)", run_command("objdump", "-p", *binaries))
    assert max((int(major), int(minor)) for major, minor in versions) == GLIBC_FLOOR
    for name in ["LICENSE", "NOTICE", "third-party/libfuse3", "third-party/LGPL-2.1"]:
        assert (prefix / "share/doc/mayfly" / name).read_text()

    run_installed_job(prefix, work_directory, monkeypatch)


@pytest.mark.xdist_group("main_job")
def test_debian_package_runs_main_job(work_directory, monkeypatch):
    package = build_package("DEB", work_directory)
    dependencies = run_command("dpkg-deb", "--field", package, "Depends").split(",")
    assert {"fuse3", "libfuse3-3", "libisal2"} <= {entry.split()[0] for entry in dependencies}
    assert "Inst mayfly" in run_command("apt-get", "install", "--simulate", "--reinstall", package)

    run_command("dpkg-deb", "--extract", package, work_directory / "root")
    assert not (work_directory / "root/usr/lib/mayfly").exists()
    run_installed_job(work_directory / "root/usr", work_directory, monkeypatch)


@pytest.mark.skipif(not (REPOSITORY_DIRECTORY / ".git").exists(), reason="not a git checkout")
@pytest.mark.timeout(1800)  # Uncommitted changes to a header make ccache miss.
@pytest.mark.xdist_group("large_disk")
def test_build_from_git_url_runs_main_job(work_directory, monkeypatch):
    prefix = work_directory / "prefix"
    with tempfile.TemporaryDirectory() as clone:
        run_command("git", "clone", "--depth=1", REPOSITORY_DIRECTORY.as_uri(), clone)
        run_command("nice", "scripts/package.sh", cwd=clone)
        run_command("cmake", "--install", "build/release", "--prefix", prefix, cwd=clone)
    run_installed_job(prefix, work_directory, monkeypatch)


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
