"""The MPI ranks of test_application_mpi.py. Each check writes a file and reads it on every rank."""

import contextlib
import sys

import h5py
import numpy as np
from mpi4py import MPI
from numpy.testing import assert_array_equal

WORLD = MPI.COMM_WORLD

# Indexed by round and rank. A record is not a multiple of any block size.
RECORDS = np.arange(1, 1 + 100 * WORLD.size * 1001, dtype=np.int32).reshape(100, WORLD.size, 1001)
OWN_RECORDS = RECORDS[:, WORLD.rank].copy()


@contextlib.contextmanager
def open_collectively(path):
    file = MPI.File.Open(WORLD, path, MPI.MODE_CREATE | MPI.MODE_RDWR)
    yield file
    file.Close()
    WORLD.Barrier()


def set_strided_view(file):
    round_count, rank_count, record_length = RECORDS.shape
    file_type = MPI.INT.Create_vector(round_count, record_length, rank_count * record_length)
    file.Set_view(WORLD.rank * OWN_RECORDS[0].nbytes, MPI.INT, file_type.Commit())


def read_records(path):
    return np.fromfile(path, RECORDS.dtype).reshape(RECORDS.shape)


def check_strided_transfer(path, write, read):
    with open_collectively(path) as file:
        set_strided_view(file)
        write(file, OWN_RECORDS)
    assert_array_equal(read_records(path), RECORDS)

    own_records = np.zeros_like(OWN_RECORDS)
    with open_collectively(path) as file:
        set_strided_view(file)
        read(file, own_records)
    assert_array_equal(own_records, OWN_RECORDS)


def check_independent_writes():
    """ROMIO locks a range, reads it, modifies its own records and writes all of it."""
    check_strided_transfer("independent", MPI.File.Write, MPI.File.Read)


def check_collective_writes():
    check_strided_transfer("collective", MPI.File.Write_all, MPI.File.Read_all)


def check_shared_pointer_writes():
    with open_collectively("shared") as file:
        for record in OWN_RECORDS:
            file.Write_shared(record)
    records = np.concatenate(read_records("shared"))
    assert_array_equal(records[records[:, 0].argsort()], np.concatenate(RECORDS))

    with open_collectively("ordered") as file:
        for record in OWN_RECORDS:
            file.Write_ordered(record)
    assert_array_equal(read_records("ordered"), RECORDS)


def check_size_changes():
    with open_collectively("resized") as file:
        for resize, size in [(file.Preallocate, 5_000_001), (file.Set_size, 1001)]:
            resize(size)
            file.Sync()
            WORLD.Barrier()
            file.Sync()
            assert WORLD.allgather(file.Get_size()) == [size] * WORLD.size


def check_parallel_hdf5():
    with h5py.File("parallel.h5", "w", driver="mpio", comm=WORLD) as file:
        file.create_dataset("independent", RECORDS.shape, "i4")[:, WORLD.rank] = OWN_RECORDS
        for name, layout in [
            ("collective", {}),
            ("chunked", {"chunks": (64, 3, 500)}),
            ("compressed", {"chunks": (64, 3, 500), "compression": "gzip"}),
        ]:
            dataset = file.create_dataset(name, RECORDS.shape, "i4", **layout)
            with dataset.collective:
                dataset[:, WORLD.rank] = OWN_RECORDS
    WORLD.Barrier()
    with h5py.File("parallel.h5") as file:
        assert len(file) == 4
        for dataset in file.values():
            assert_array_equal(dataset, RECORDS, dataset.name)


if __name__ == "__main__":
    globals()[f"check_{sys.argv[1]}"]()
