"""Steps that run under the Python of conda-forge, with its current zarr, h5py and xarray.

Usage: current_libraries_program.py FUNCTION [INTEGER_ARGUMENT]...
"""

import sys

import h5py
import numpy as np
import xarray
import zarr
from numpy.testing import assert_array_equal

# Larger than a chunk of the store. No value is 0, which is what zarr returns for a missing file.
VOLUME = np.random.default_rng(1).integers(1, 60_000, (24, 331, 367), dtype=np.uint16)
SLAB_ROW_COUNT = 64
DATASET = xarray.Dataset({"counts": (("angle", "row", "column"), VOLUME)},
                         coords={"angle": np.linspace(0, 180, len(VOLUME))})


def create_zarr_array(client_index):
    """All clients create the missing parent group at once, which zarr does with a hard link."""
    assert int(zarr.__version__.split(".")[0]) >= 3
    zarr.create_array("scan.zarr", name=f"exchange/data{client_index}", shape=VOLUME.shape,
                      chunks=(6, SLAB_ROW_COUNT, 64), dtype=VOLUME.dtype)


def write_zarr_slabs(client_index, client_count):
    array = zarr.open_array("scan.zarr", path="exchange/data0", mode="r+")
    for row in range(0, VOLUME.shape[1], SLAB_ROW_COUNT)[client_index::client_count]:
        array[:, row:row + SLAB_ROW_COUNT] = VOLUME[:, row:row + SLAB_ROW_COUNT]


def check_zarr_group(client_count):
    group = zarr.open_group("scan.zarr", mode="r")["exchange"]
    assert sorted(group) == [f"data{index}" for index in range(client_count)]
    assert_array_equal(group["data0"], VOLUME)


def append_hdf5_frames(client_index, client_count):
    with h5py.File("scan.h5", "a") as file:
        if client_index == 0:
            file.create_dataset("data", (0, *VOLUME.shape[1:]), VOLUME.dtype, compression="gzip",
                                maxshape=(None, *VOLUME.shape[1:]))
        frames = np.array_split(VOLUME, client_count)[client_index]
        file["data"].resize(len(file["data"]) + len(frames), axis=0)
        file["data"][-len(frames):] = frames


def check_hdf5_file():
    with h5py.File("scan.h5") as file:
        assert_array_equal(file["data"], VOLUME)


def write_xarray_datasets():
    for engine in ("netcdf4", "h5netcdf"):
        DATASET.to_netcdf(f"{engine}.nc", engine=engine)
    DATASET.isel(angle=slice(None, 10)).to_zarr("dataset.zarr")


def append_to_xarray_store():
    DATASET.isel(angle=slice(10, None)).to_zarr("dataset.zarr", append_dim="angle")


def check_xarray_datasets():
    for path, engine in [("netcdf4.nc", "netcdf4"), ("h5netcdf.nc", "h5netcdf"),
                         ("dataset.zarr", "zarr")]:
        xarray.testing.assert_identical(xarray.load_dataset(path, engine=engine), DATASET)


if __name__ == "__main__":
    globals()[sys.argv[1]](*map(int, sys.argv[2:]))
