"""What scripts/package.sh builds from a git URL, outside the checkout and without root."""

import os
import pwd
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.conda import get_conda_environment, get_gcc, get_sysroot
from support.installation import C_PROGRAM, run_command
from support.main_job import run_main_job
from support.store import Store
from support.system import REPOSITORY_DIRECTORY
from support.unprivileged import get_unprivileged_prefix

# One worker builds the packages once, which without ccache's entries is a full build. Each job
# needs over 6 GiB of disk space.
pytestmark = [pytest.mark.xdist_group("main_job"), pytest.mark.timeout(1800)]

SYSTEM_LIBRARIES = {"libc.so.6", "libdl.so.2", "libgcc_s.so.1", "libm.so.6", "libpthread.so.0"}

# Prints the version of glibc, and its mappings after a write and a read in the store.
PRELOADED_PROGRAM = """
#include <fcntl.h>
#include <gnu/libc-version.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main() {
  if (chdir(getenv("MAYFLY_ROOT")) != 0) return 1;
  const int file = open("file", O_CREAT | O_WRONLY, 0644);
  if (write(file, "slab", 4) != 4 || close(file) != 0) return 2;
  char buffer[4];
  if (pread(open("file", O_RDONLY), buffer, 4, 0) != 4) return 3;
  printf("glibc %s\\n", gnu_get_libc_version());
  FILE* const maps = fopen("/proc/self/maps", "r");
  for (int byte; (byte = getc(maps)) != EOF;) putchar(byte);
}
"""


@pytest.fixture
def work_directory():
    """Unlike `tmp_path`, it is removed after the test, and can be given to another user."""
    with tempfile.TemporaryDirectory() as directory:
        yield Path(directory)


@pytest.fixture(scope="module")
def products():
    """A directory with the packages and an installed `prefix`, whose source tree is gone."""
    with tempfile.TemporaryDirectory() as directory:
        with tempfile.TemporaryDirectory() as source_directory:
            repository, clone = Path(source_directory, "git"), Path(source_directory, "clone")
            git = ["git", f"--git-dir={repository}", f"--work-tree={REPOSITORY_DIRECTORY}",
                   "-c", "user.name=Test", "-c", "user.email=test@example.invalid"]
            run_command("git", "init", "--bare", repository)
            run_command(*git, "add", "--all", cwd=REPOSITORY_DIRECTORY)
            run_command(*git, "commit", "--message=The working tree")
            run_command("git", "clone", repository.as_uri(), clone)
            if (REPOSITORY_DIRECTORY / "build/conda").exists():
                (clone / "build").mkdir()
                (clone / "build/conda").symlink_to(REPOSITORY_DIRECTORY / "build/conda")
            run_command("nice", "scripts/package.sh", cwd=clone)
            run_command("cmake", "--install", "build/release", "--prefix", f"{directory}/prefix",
                        cwd=clone)
            for package in clone.glob("build/release/packages/mayfly*"):
                shutil.move(package, directory)
        yield Path(directory)


@pytest.fixture
def moved_tarball(products, work_directory):
    run_command("tar", "-xf", *products.glob("*.tar.gz"), cwd=work_directory)
    (prefix,) = work_directory.glob("mayfly-*")
    return prefix.rename(work_directory / "moved")


@pytest.fixture
def old_libraries(work_directory):
    """A directory with only glibc 2.28 and a libgcc_s for it."""
    directory = work_directory / "root/lib64"
    shutil.copytree(get_sysroot("2.28") / "lib64", directory, symlinks=True)
    shutil.copy(get_conda_environment("gcc13") / "lib/libgcc_s.so.1", directory)
    return directory


@pytest.fixture
def create_store(work_directory, monkeypatch):
    """Returns a `Store` with the programs in a prefix, whose commands run without root."""

    def create_installed_store(prefix):
        monkeypatch.setattr("support.store.BIN_DIRECTORY", prefix / "bin")
        monkeypatch.chdir(work_directory)
        store = Store(work_directory / "store")
        store.environment["PATH"] = f"{prefix / 'bin'}:{os.defpath}"
        if os.geteuid() == 0:
            user = pwd.getpwnam("nobody")
            for directory in [work_directory, store.directory]:
                os.chown(directory, user.pw_uid, user.pw_gid)
            (work_directory / "devices").mkdir()
            store.command_prefix = get_unprivileged_prefix(user, work_directory / "devices")
        return store

    return create_installed_store


def run_preloaded_job(create_store, prefix, work_directory):
    script = 'grep --quiet --fixed-strings "$0" /proc/self/maps && exec "$@"'
    preload_check = ["sh", "-c", script, prefix / "lib/libmayfly_preload.so"]
    with create_store(prefix) as store:
        run_main_job(store, work_directory, worker_prefix=preload_check)


def test_moved_tarball_has_its_libraries_and_notices(moved_tarball):
    binaries = [*moved_tarball.glob("bin/*"), *moved_tarball.glob("lib/**/*.so*")]
    libraries = re.findall(r"(\S+) => (\S+)", run_command("ldd", *binaries))
    external = {name for name, path in libraries if not Path(path).is_relative_to(moved_tarball)}
    assert external - {"librt.so.1"} == SYSTEM_LIBRARIES  # A part of libc from glibc 2.34 on.
    # The versions that the binaries require, not those that the preload library defines.
    versions = re.findall(r" \d+ GLIBC_(\d+)\.(\d+)", run_command("objdump", "-p", *binaries))
    has_sysroot = (REPOSITORY_DIRECTORY / "build/conda/glibc-2.28/complete").exists()
    assert max((int(major), int(minor)) for major, minor in versions) == (
        (2, 28) if has_sysroot or shutil.which("micromamba") else (2, 34))
    for name in ["LICENSE", "NOTICE", "third-party/libfuse3", "third-party/LGPL-2.1"]:
        assert (moved_tarball / "share/doc/mayfly" / name).read_text()


def test_moved_tarball_runs_main_job_on_glibc_2_28(moved_tarball, old_libraries, create_store,
                                                   work_directory):
    loader = old_libraries / "ld-linux-x86-64.so.2"
    for program in moved_tarball.glob("bin/*"):
        search_path = run_command("patchelf", "--print-rpath", program).split()
        # Unlike DT_RUNPATH, DT_RPATH also applies to the dependencies of the libraries.
        run_command("patchelf", "--force-rpath", "--set-rpath",
                    ":".join([*search_path, str(old_libraries)]), program)
        run_command("patchelf", "--set-interpreter", loader, program)
        paths = re.findall(r"=> (\S+)", run_command(loader, "--list", program))
        assert paths and all(Path(path).is_relative_to(work_directory) for path in paths)
    run_preloaded_job(create_store, moved_tarball, work_directory)


def test_rpm_runs_main_job(products, create_store, work_directory):
    (package,) = products.glob("*.rpm")
    rpm = ["rpm", "--dbpath", work_directory / "database"]
    requirements = run_command(*rpm, "--query", "--requires", "--package", package).splitlines()
    assert {line.split()[0] for line in requirements if not line.startswith("rpmlib(")} == {
        "fuse3", "glibc", "libgcc"}
    run_command(*rpm, "--install", "--nodeps", "--prefix", work_directory / "usr", package)
    run_preloaded_job(create_store, work_directory / "usr", work_directory)


def test_debian_package_runs_main_job(products, create_store, work_directory):
    (package,) = products.glob("*.deb")
    dependencies = run_command("dpkg-deb", "--field", package, "Depends").split(",")
    assert {"fuse3", "libfuse3-3", "libisal2"} <= {entry.split()[0] for entry in dependencies}
    assert "Inst mayfly" in run_command("apt-get", "install", "--simulate", "--reinstall", package)

    run_command("dpkg-deb", "--extract", package, work_directory / "root")
    assert not (work_directory / "root/usr/lib/mayfly").exists()
    run_preloaded_job(create_store, work_directory / "root/usr", work_directory)


def test_installed_prefix_runs_main_job(products, create_store, work_directory):
    prefix = shutil.copytree(products / "prefix", work_directory / "prefix", symlinks=True)
    run_preloaded_job(create_store, prefix, work_directory)


def get_documented_container_script():
    manual = (REPOSITORY_DIRECTORY / "docs/preload.md").read_text()
    return re.search(r"sh -c '(exec apptainer exec .*) \./worker'", manual)[1] + ' "$@"'


def test_workers_in_an_apptainer_container_use_the_libraries(moved_tarball, old_libraries,
                                                             create_store, work_directory):
    apptainer_directory = get_conda_environment("apptainer").resolve() / "bin"
    root = old_libraries.parent
    (root / "bin").mkdir()
    shutil.copy("/bin/busybox", root / "bin/sh")
    shutil.copy(moved_tarball / "bin/mayfly-bench", root / "bin")
    shutil.copy(moved_tarball / "lib/libmayfly.so.0", old_libraries)
    for name, source, options in [
        ("preloaded", PRELOADED_PROGRAM, []),
        ("c_api", C_PROGRAM, [f"-I{moved_tarball}/include", f"-L{moved_tarball}/lib", "-lmayfly"]),
    ]:
        run_command(get_gcc(), f"--sysroot={get_sysroot('2.28')}", "-o", root / "bin" / name,
                    "-x", "c++", "-", "-Wl,--as-needed", *options, input=source)
    image = work_directory / "image.sif"
    run_command("apptainer", "build", image, root,
                env={"PATH": f"{apptainer_directory}:{os.defpath}", "HOME": work_directory})

    with create_store(moved_tarball) as store:
        if subprocess.call([*store.command_prefix, "test", "-x", apptainer_directory]) != 0:
            pytest.skip(f"an ordinary user has no access to {apptainer_directory}")
        store.environment["PATH"] += f":{apptainer_directory}"
        # The default binds would include the store and the library, which are in /tmp.
        store.environment["APPTAINER_CONTAIN"] = "true"
        container = ["sh", "-c", get_documented_container_script(), "sh"]
        output = store.run_job(2, "--", "env", "MAYFLY_FAST_PATHS=always", *container,
                               "preloaded").stdout
        assert output.startswith("glibc 2.28\n") and "mayfly-session" in output

        script = '"$@" "$MAYFLY_ROOT/file" && cat "$MAYFLY_ROOT/file"'
        result = store.run_job(2, "--", "sh", "-c", script, "sh", *container, "c_api")
        assert result.stdout == "slab"

        bind_all_mounts = 'APPTAINER_BIND=$(echo "$MAYFLY_MOUNTS" | tr : ,) exec "$@"'
        run_main_job(store, work_directory,
                     worker_prefix=["sh", "-c", bind_all_mounts, "sh", *container])
