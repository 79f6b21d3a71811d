"""The current releases of zarr, h5py and xarray from conda-forge, on files that clients share."""

from pathlib import Path

import pytest

from support.posix import run_in_parallel
from support.system import REPOSITORY_DIRECTORY

# From scripts/create-conda-environments.sh.
ENVIRONMENT_DIRECTORY = REPOSITORY_DIRECTORY / "build/conda/current-python"
PROGRAM = Path(__file__).parents[1] / "support/current_libraries_program.py"

pytest_plugins = ["application_fixtures"]
pytestmark = pytest.mark.skipif(
    not (ENVIRONMENT_DIRECTORY / "complete").exists(),
    reason="current zarr, h5py and xarray are not tested: put micromamba on PATH and run "
    "scripts/create-conda-environments.sh",
)


def run_step(client, function_name, *arguments):
    # Isolated mode keeps the program's directory, whose modules shadow others, out of sys.path.
    client.run_shell('"$@"', ENVIRONMENT_DIRECTORY / "bin/python", "-I", PROGRAM, function_name,
                     *arguments)


def run_step_on_all(clients, function_name, *arguments):
    run_in_parallel(lambda index: run_step(clients[index], function_name, index, *arguments),
                    range(len(clients)))


def test_zarr_clients_create_a_group_and_write_separate_chunks(clients):
    run_step_on_all(clients, "create_zarr_array")
    run_step_on_all(clients, "write_zarr_slabs", len(clients))
    run_step(clients[1], "check_zarr_group", len(clients))
    assert clients[2].run_shell("find scan.zarr -name '*.partial' -o -type f -links +1") == ""


def test_h5py_clients_take_turns_appending_frames(clients):
    for index, client in enumerate(clients):
        run_step(client, "append_hdf5_frames", index, len(clients))
    run_step(clients[0], "check_hdf5_file")


def test_xarray_datasets_in_netcdf_and_zarr(clients):
    run_step(clients[0], "write_xarray_datasets")
    run_step(clients[2], "append_to_xarray_store")
    run_step(clients[3], "check_xarray_datasets")
