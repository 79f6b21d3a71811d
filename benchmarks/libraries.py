"""Times tifffile, numpy.memmap, h5py and zarr on the mounts of a store, and checks every pixel.

It prints the seconds of each phase in the JSON format of mayfly-bench, and leaves its files.
"""

import argparse
import json
import multiprocessing
import os
import sys
import threading
import time
from dataclasses import dataclass
from multiprocessing.synchronize import Barrier
from pathlib import Path

import h5py
import numpy
import tifffile
import zarr
from numpy.typing import NDArray

Image = NDArray[numpy.uint16]

ROW_COUNT, COLUMN_COUNT = 1024, 1000
SLAB_ROW_COUNT = 16
ZARR_CHUNK_ROW_COUNT = 128
HDF5_FILE_COUNT = 4
PHASE_TIMEOUT_SECONDS = 1800


@dataclass(frozen=True)
class Worker:
    directory: Path
    rank: int
    rank_count: int
    ranks_per_node: int
    projection_count: int
    pattern: Image

    def make_pixels(self, index: int, rows: slice = slice(None)) -> Image:
        return self.pattern[rows] + numpy.uint16(index)

    def check_pixels(self, pixels: Image, index: int, rows: slice = slice(None)) -> None:
        if not numpy.array_equal(pixels, self.make_pixels(index, rows)):
            raise ValueError(f"{self.directory}: wrong pixels in projection {index}, rows {rows}")

    def get_indexes(self, count: int, node_distance: int = 0) -> range:
        """Returns the share of `count` items of the rank `node_distance` nodes further on."""
        first_index = (self.rank + node_distance * self.ranks_per_node) % self.rank_count
        return range(first_index, count, self.rank_count)

    def get_slab_rows(self) -> slice:
        first_row = self.rank * SLAB_ROW_COUNT % ROW_COUNT
        return slice(first_row, first_row + SLAB_ROW_COUNT)

    def get_tiff_path(self, index: int) -> Path:
        return self.directory / f"proj_{index:05}.tif"

    def get_hdf5_indexes(self, file_index: int) -> range:
        return range(file_index, self.projection_count, HDF5_FILE_COUNT)

    def write_tiff_files(self) -> None:
        for index in self.get_indexes(self.projection_count):
            tifffile.imwrite(self.get_tiff_path(index), self.make_pixels(index))

    def map_tiff_slabs(self) -> None:
        rows = self.get_slab_rows()
        for index in range(self.projection_count):
            self.check_pixels(tifffile.memmap(self.get_tiff_path(index), mode="r")[rows], index,
                              rows)

    def read_tiff_files(self) -> None:
        for index in self.get_indexes(self.projection_count, node_distance=1):
            self.check_pixels(tifffile.imread(self.get_tiff_path(index)), index)

    def write_raw_files(self) -> None:
        for index in self.get_indexes(self.projection_count):
            self.make_pixels(index).tofile(self.directory / f"{index}.raw")

    def map_raw_slabs(self) -> None:
        """`numpy.memmap` opens with O_RDWR by default."""
        rows = self.get_slab_rows()
        for index in reversed(range(self.projection_count)):
            image: Image = numpy.memmap(self.directory / f"{index}.raw", numpy.uint16,
                                        shape=self.pattern.shape)
            self.check_pixels(image[rows], index, rows)

    def write_hdf5_files(self) -> None:
        for file_index in self.get_indexes(HDF5_FILE_COUNT):
            indexes = self.get_hdf5_indexes(file_index)
            with h5py.File(self.directory / f"scan{file_index}.h5", "w") as file:
                data = file.create_dataset("exchange/data", (len(indexes), *self.pattern.shape),
                                           numpy.uint16)
                for position, index in enumerate(indexes):
                    data[position] = self.make_pixels(index)

    def read_hdf5_slabs(self) -> None:
        rows = self.get_slab_rows()
        for file_index in range(HDF5_FILE_COUNT):
            with h5py.File(self.directory / f"scan{file_index}.h5", "r") as file:
                slabs = file["exchange/data"][:, rows]
            for slab, index in zip(slabs, self.get_hdf5_indexes(file_index), strict=True):
                self.check_pixels(slab, index, rows)

    def create_zarr_array(self) -> None:
        if self.rank == 0:
            zarr.open_array(str(self.directory / "scan.zarr"), mode="w-", dtype=numpy.uint16,
                            shape=(self.projection_count, *self.pattern.shape),
                            chunks=(1, ZARR_CHUNK_ROW_COUNT, COLUMN_COUNT), compressor=None)

    def write_zarr_chunks(self) -> None:
        array = zarr.open_array(str(self.directory / "scan.zarr"), mode="r+")
        for index in self.get_indexes(self.projection_count):
            array[index] = self.make_pixels(index)

    def read_zarr_slabs(self) -> None:
        rows = self.get_slab_rows()
        slabs = zarr.open_array(str(self.directory / "scan.zarr"), mode="r")[:, rows]
        for slab, index in zip(slabs, range(self.projection_count), strict=True):
            self.check_pixels(slab, index, rows)


PHASES = {
    "tifffile: write": Worker.write_tiff_files,
    "tifffile: map slabs": Worker.map_tiff_slabs,
    "tifffile: read": Worker.read_tiff_files,
    "numpy.memmap: write": Worker.write_raw_files,
    "numpy.memmap: map slabs": Worker.map_raw_slabs,
    "h5py: write": Worker.write_hdf5_files,
    "h5py: read slabs": Worker.read_hdf5_slabs,
    "zarr: create": Worker.create_zarr_array,
    "zarr: write": Worker.write_zarr_chunks,
    "zarr: read slabs": Worker.read_zarr_slabs,
}


def run_worker(worker: Worker, barrier: Barrier) -> None:
    try:
        barrier.wait()
        for run_phase in PHASES.values():
            run_phase(worker)
            barrier.wait()
    except threading.BrokenBarrierError:
        sys.exit(1)  # Another process has printed the cause.
    except BaseException:
        barrier.abort()
        raise


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.libraries", description=__doc__)
    parser.add_argument("mounts", nargs="*", type=Path,
                        help="one for each node (default: MAYFLY_MOUNTS)")
    parser.add_argument("--processes-per-node", type=int, default=2)
    parser.add_argument("--projections", type=int, default=512)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if not arguments.mounts:
        if "MAYFLY_MOUNTS" not in os.environ:
            parser.error("no mount is given, and MAYFLY_MOUNTS is not set")
        arguments.mounts = list(map(Path, os.environ["MAYFLY_MOUNTS"].split(":")))
    return arguments


def main() -> int:
    arguments = parse_arguments()
    (arguments.mounts[0] / "libraries").mkdir()
    pattern = numpy.random.default_rng(arguments.seed).integers(
        2**16, size=(ROW_COUNT, COLUMN_COUNT), dtype=numpy.uint16)
    rank_count = arguments.processes_per_node * len(arguments.mounts)
    barrier = multiprocessing.Barrier(rank_count + 1, timeout=PHASE_TIMEOUT_SECONDS)
    for rank in range(rank_count):
        mount = arguments.mounts[rank // arguments.processes_per_node]
        worker = Worker(mount / "libraries", rank, rank_count, arguments.processes_per_node,
                        arguments.projections, pattern)
        multiprocessing.Process(target=run_worker, args=(worker, barrier)).start()
    phases = []
    try:
        barrier.wait()
        for name in PHASES:
            start_time = time.monotonic()
            barrier.wait()
            phases.append({"name": name, "seconds": time.monotonic() - start_time})
    except threading.BrokenBarrierError:
        print(f"a worker failed or timed out after {len(phases)} phases", file=sys.stderr)
        return 1
    print(json.dumps({"phases": phases}))
    return 0


if __name__ == "__main__":
    sys.exit(main())
