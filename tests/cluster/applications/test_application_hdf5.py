"""Serial h5py with its default settings, which include file locking."""

import h5py
import numpy as np
import pytest
from numpy.testing import assert_array_equal

from support.client import call_concurrently

pytest_plugins = ["application_fixtures"]

VOLUME = np.random.default_rng(2).integers(1, 4000, (24, 331, 367), dtype=np.uint16)


def create_dataset(path, values, **options):
    with h5py.File(path, "w") as file:
        file.create_dataset("exchange/data", data=values, **options)


def update_dataset(path, index, values):
    with h5py.File(path, "r+") as file:
        file["exchange/data"][index] = values


def extend_dataset(path, image):
    with h5py.File(path, "a") as file:
        dataset = file["exchange/data"]
        dataset.resize(len(dataset) + 1, axis=0)
        dataset[-1] = image


def read_dataset(path):
    with h5py.File(path) as file:
        return file["exchange/data"][:]


@pytest.mark.sanitizer
def test_dataset_layouts_are_updated_in_place(clients):
    creator, updater = clients[:2]
    for layout in [
        {},
        {"chunks": (1, 64, 367)},
        {"chunks": (8, 50, 50), "compression": "gzip", "shuffle": True, "fletcher32": True},
    ]:
        creator.call(create_dataset, "scan.h5", VOLUME, **layout)
        assert_array_equal(updater.call(read_dataset, "scan.h5"), VOLUME)

        updater.call(update_dataset, "scan.h5", np.s_[:, 45:55], 7)
        expected = VOLUME.copy()
        expected[:, 45:55] = 7
        assert_array_equal(creator.call(read_dataset, "scan.h5"), expected)


def test_next_client_locks_the_file_immediately_after_close(clients):
    layout = {"maxshape": VOLUME.shape, "chunks": VOLUME[:1].shape}
    clients[-1].call(create_dataset, "scan.h5", VOLUME[:0], **layout)
    for index, image in enumerate(VOLUME):
        clients[index % len(clients)].call(extend_dataset, "scan.h5", image)
    assert_array_equal(clients[0].call(read_dataset, "scan.h5"), VOLUME)


def test_file_locks_admit_many_readers_or_one_writer(clients):
    holder, other = clients[:2]
    holder.call(create_dataset, "scan.h5", VOLUME[0])
    with holder.enter_context(h5py.File, "scan.h5", "r"):
        assert_array_equal(other.call(read_dataset, "scan.h5"), VOLUME[0])
        with pytest.raises(BlockingIOError):
            other.call(update_dataset, "scan.h5", ..., VOLUME[1])
    with holder.enter_context(h5py.File, "scan.h5", "r+"):
        with pytest.raises(BlockingIOError):
            other.call(read_dataset, "scan.h5")
    assert_array_equal(other.call(read_dataset, "scan.h5"), VOLUME[0])


def create_source_dataset(client_index, client_count):
    create_dataset(f"source{client_index}.h5", VOLUME[client_index::client_count])


def create_virtual_dataset(path, source_count):
    layout = h5py.VirtualLayout(VOLUME.shape, VOLUME.dtype)
    for index in range(source_count):
        with h5py.File(f"source{index}.h5") as source:
            layout[index::source_count] = h5py.VirtualSource(source["exchange/data"])
    with h5py.File(path, "w") as file:
        file.create_virtual_dataset("exchange/data", layout)


def test_virtual_dataset_joins_the_files_of_all_clients(clients):
    call_concurrently(clients, create_source_dataset, len(clients))
    clients[0].call(create_virtual_dataset, "scan.h5", len(clients))
    assert_array_equal(clients[1].call(read_dataset, "scan.h5"), VOLUME)
