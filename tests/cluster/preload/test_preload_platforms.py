"""The preload library under other glibc versions, runtimes and namespaces."""

import collections
import concurrent.futures
import ctypes
import os
import subprocess
from pathlib import Path

import pytest

from support.client import Client, read_file, write_file
from support.conda import get_conda_environment, get_gcc, get_sysroot
from support.preload import PRELOAD_LIBRARY, count_sessions, run_test_program
from support.system import PRELOAD_PREFIX, REPOSITORY_DIRECTORY

GLIBC_VERSIONS = ["2.28", "2.34", "2.39"]
GOOGLETEST_DIRECTORY = Path("/usr/src/googletest/googletest")
CLONE_NEWUSER = 0x10000000

SANITIZED_PROGRAM = """
#include <fcntl.h>
#include <unistd.h>

#ifdef OWN_OPTIONS
extern "C" const char* __asan_default_options() { return "detect_leaks=0"; }
#endif

int main(int, char** arguments) {
  const int file = open(arguments[1], O_WRONLY | O_CREAT, 0644);
  if (write(file, "data", 4) != 4 || close(file) != 0) return 2;
  char* const buffer = new char[4];
  buffer[4] = 0;
}
"""


def build_preload_test(sysroot, output_directory):
    """Returns the path of tests/unit/preload, compiled for and linked to the glibc of `sysroot`."""
    compiler = [get_gcc(), f"--sysroot={sysroot}", "-std=c++20", "-pthread", "-fPIE", "-pie"]
    include_directories = [REPOSITORY_DIRECTORY / "src", REPOSITORY_DIRECTORY / "tests/unit",
                           GOOGLETEST_DIRECTORY, GOOGLETEST_DIRECTORY / "include"]
    sources = [*REPOSITORY_DIRECTORY.glob("tests/unit/preload/*_test.cc"),
               *(GOOGLETEST_DIRECTORY / "src" / name for name in ["gtest-all.cc", "gtest_main.cc"])]

    def compile_source(source):
        options = [f"-I{directory}" for directory in include_directories]
        subprocess.run([*compiler, *options, "-idirafter", "/usr/include", "-c", source],
                       cwd=output_directory, check=True)

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(compile_source, sources))
    program = output_directory / "preload_test"
    libraries = sysroot / "lib64"
    subprocess.run(
        [*compiler, *output_directory.glob("*.o"), "-o", program, "-ldl", "-lrt",
         "-static-libstdc++", "-static-libgcc", "-Wl,--disable-new-dtags",
         f"-Wl,--dynamic-linker={libraries}/ld-linux-x86-64.so.2,-rpath={libraries}"],
        check=True,
    )
    return program


def list_functions(*libraries):
    """Returns {name: {version: address}} of the functions that `libraries` export."""
    functions = collections.defaultdict(dict)
    for library in libraries:
        output = subprocess.check_output(["nm", "-D", "--defined-only", library], text=True)
        for address, kind, symbol in map(str.split, output.splitlines()):
            name, _, version = symbol.partition("@")
            if kind in "TWi":
                functions[name][version.lstrip("@")] = address
    return functions


@pytest.mark.parametrize("version", GLIBC_VERSIONS)
def test_libc_calls_with_glibc(start_store, tmp_path, version):
    program = build_preload_test(get_sysroot(version), tmp_path)
    run_test_program(start_store(), PRELOAD_PREFIX, program)


@pytest.mark.parametrize("version", GLIBC_VERSIONS)
def test_only_known_replaced_functions_differ_between_symbol_versions(version):
    """A further one needs `MAYFLY_INTERPOSE_VERSION` or `MAYFLY_INTERPOSE_ALL_VERSIONS`."""
    replaced = list_functions(PRELOAD_LIBRARY)
    differing = set()
    for name in ["libc.so.6", "libdl.so.2", "libpthread.so.0", "librt.so.1"]:
        functions = list_functions(get_sysroot(version) / "lib64" / name)
        differing |= {name for name in replaced if len(set(functions[name].values())) > 1}
    assert differing == {"posix_spawn", "posix_spawnp", "realpath"}


@pytest.mark.parametrize(
    "compiler_options, command_prefix",
    [
        pytest.param([], [], id="defaults"),
        pytest.param([], ["env", "ASAN_OPTIONS=detect_leaks=0"], id="options_in_environment"),
        pytest.param(["-DOWN_OPTIONS"], [], id="options_in_program"),
        pytest.param(
            ["-DOWN_OPTIONS"], ["env", "ASAN_OPTIONS=detect_leaks=0"], id="options_in_both",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError,
                                    reason="both sources of verify_asan_link_order are replaced"),
        ),
    ],
)
def test_address_sanitizer_finds_overflow(start_store, tmp_path, compiler_options, command_prefix):
    program = tmp_path / "program"
    subprocess.run(
        [get_gcc(), "-fsanitize=address", f"-Wl,-rpath={get_conda_environment('gcc13')}/lib",
         *compiler_options, "-x", "c++", "-o", program, "-"],
        input=SANITIZED_PROGRAM, text=True, check=True,
    )
    store = start_store(2)
    result = store.run_cli("exec", "--", *command_prefix, program, store.mounts[0] / "file",
                           expected_code=1)
    assert "heap-buffer-overflow" in result.stderr
    assert (store.mounts[1] / "file").read_text() == "data"


def use_scientific_libraries():
    import h5py
    import numpy

    with h5py.File("frames.h5", "w") as file:
        file["frames"] = numpy.eye(3) @ numpy.eye(3)
    assert ctypes.CDLL("libc.so.6").getpid() == os.getpid()
    assert ctypes.CDLL(None).fsync(os.open("frames.h5", os.O_RDONLY)) == 0


def sync_through_ctypes(descriptor):
    return ctypes.CDLL("libc.so.6").fsync(descriptor)


def test_ctypes_can_bypass_the_library(start_store):
    with Client(start_store(2).mounts[0], PRELOAD_PREFIX) as client:
        client.call(use_scientific_libraries)
        client.call(write_file, "file", b"data")
        assert client.call(sync_through_ctypes, client.call(os.open, "file", os.O_WRONLY)) == 0
        assert client.call(read_file, "frames.h5") and client.call(count_sessions) == 1


def get_owners(descriptor):
    return {(status.st_uid, status.st_gid) for status in [os.stat("file"), os.fstat(descriptor)]}


def enter_user_namespace(user, group):
    maps = {"setgroups": "deny", "uid_map": f"{user} {os.geteuid()} 1",
            "gid_map": f"{group} {os.getegid()} 1"}
    assert ctypes.CDLL("libc.so.6").unshare(CLONE_NEWUSER) == 0
    for name, text in maps.items():
        Path("/proc/self", name).write_text(text)


def test_owner_is_mapped_in_user_namespace(start_store):
    prefix = (*PRELOAD_PREFIX, "unshare", "--user", "--map-user=4242", "--map-group=4343")
    with Client(start_store(2).mounts[0], prefix) as client:
        client.call(write_file, "file", b"data")
        assert client.call(read_file, "file") == b"data" and client.call(count_sessions) == 1
        assert client.call(get_owners, client.call(os.open, "file", os.O_RDONLY)) == {(4242, 4343)}


def test_owner_follows_change_of_user_namespace(start_store):
    with Client(start_store(2).mounts[0], PRELOAD_PREFIX) as client:
        client.call(write_file, "file", b"data")
        descriptor = client.call(os.open, "file", os.O_RDONLY)
        client.call(enter_user_namespace, 4242, 4343)
        assert client.call(get_owners, descriptor) == {(4242, 4343)}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
def test_process_that_drops_privileges_keeps_only_its_descriptors(start_store):
    store = start_store(2)
    with Client(store.mounts[0], PRELOAD_PREFIX) as client:
        descriptor = client.call(os.open, "file", os.O_WRONLY | os.O_CREAT)
        client.call(os.setuid, 4242)
        assert client.call(os.write, descriptor, b"data") == 4
        client.call(os.close, descriptor)
        with pytest.raises(PermissionError):
            client.call(os.stat, "file")
    assert (store.mounts[1] / "file").read_text() == "data"
