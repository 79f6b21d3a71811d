"""MPI-IO and parallel HDF5, with one rank in the directory of each client."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from support.posix import MIB

pytest_plugins = ["application_fixtures"]

# `-m mpi4py` aborts all ranks when one raises an exception.
RANK_COMMAND = [sys.executable, "-m", "mpi4py",
                Path(__file__).parents[1] / "support/mpi_io_program.py"]
TIMEOUT_SECONDS = 240

IMPLEMENTATIONS = {
    # On one host, OMPIO would keep the shared pointer in shared memory. Across hosts it uses this.
    "ompio": {"io": "ompio", "sharedfp": "lockedfile"},
    "romio": {"io": "romio321"},
}


@pytest.mark.parametrize("implementation", IMPLEMENTATIONS)
@pytest.mark.parametrize(
    "check_name",
    [
        "independent_writes",
        "collective_writes",
        "shared_pointer_writes",
        "size_changes",
        "parallel_hdf5",
    ],
)
def test_mpi_io(clients, tmp_path, implementation, check_name):
    parameters = {"btl": "self,vader", "oob_tcp_if_include": "lo", "orte_tmpdir_base": tmp_path}
    command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    command += ["--timeout", str(TIMEOUT_SECONDS)]
    for name, value in (parameters | IMPLEMENTATIONS[implementation]).items():
        command += ["--mca", name, value]
    for client in clients:
        command += ["-n", "1", "-wdir", client.directory, *client.command_prefix, *RANK_COMMAND]
        command += [check_name, ":"]
    subprocess.run(command[:-1], stdin=subprocess.DEVNULL, check=True)


@pytest.mark.sanitizer
def test_read_write_descriptor_sees_unflushed_writes(clients):
    """The system calls of parallel HDF5, which has only a barrier between a write and a read."""
    descriptors = [client.call(os.open, "file", os.O_RDWR | os.O_CREAT) for client in clients]
    for offset in (5 * MIB, 50 * MIB):
        for index, writer in enumerate(clients):
            data = b"client %d" % index
            writer.call(os.pwrite, descriptors[index], data, offset)
            for reader, descriptor in zip(clients, descriptors):
                assert reader.call(os.pread, descriptor, 100, offset) == data
