"""tifffile, numpy and zarr with their default settings, on files that clients share."""

import contextlib
import os

import numpy as np
import pytest
import tifffile
import zarr
from numpy.testing import assert_array_equal

from support.client import call_concurrently

pytest_plugins = ["application_fixtures"]

# Larger than a chunk of the store, and no slice is a multiple of a page. No value is 0, which is
# what zarr returns for a missing file.
VOLUME = np.random.default_rng(1).integers(1, 60_000, (24, 331, 367), dtype=np.uint16)


@pytest.mark.sanitizer
def test_tiff_layouts(clients):
    writer, reader = clients[:2]
    layouts = [{}, {"bigtiff": True}, {"compression": "zlib"}, {"tile": (64, 64)}, {"imagej": True}]
    for index, layout in enumerate(layouts):
        writer.call(tifffile.imwrite, "volume.tiff", VOLUME + index, **layout)
        assert_array_equal(reader.call(tifffile.imread, "volume.tiff"), VOLUME + index)


def test_clients_take_turns_appending_tiff_pages(clients):
    for index, image in enumerate(VOLUME):
        client = clients[index % len(clients)]
        client.call(tifffile.imwrite, "volume.tiff", image, append=True, metadata=None)
    assert_array_equal(clients[0].call(tifffile.imread, "volume.tiff"), VOLUME)


def store_into_mapped_tiff(index, values, **creation_options):
    mapping = tifffile.memmap("volume.tiff", **creation_options)
    mapping[index] = values
    mapping.flush()


def test_memory_mapped_tiff(clients):
    creator, updater = clients[:2]
    creator.call(store_into_mapped_tiff, ..., VOLUME, shape=VOLUME.shape, dtype=VOLUME.dtype)
    assert_array_equal(updater.call(tifffile.memmap, "volume.tiff", mode="r"), VOLUME)

    updater.call(store_into_mapped_tiff, np.s_[:, 100], 7)
    expected = VOLUME.copy()
    expected[:, 100] = 7
    assert_array_equal(creator.call(tifffile.imread, "volume.tiff"), expected)


def read_tiff_into_mapping(client_index):
    mapping = np.load("stack.npy", mmap_mode="r+")
    tifffile.imread("volume.tiff", out=mapping[client_index])
    mapping.flush()


def test_tiff_is_read_into_a_shared_mapping(clients):
    expected = np.stack([VOLUME] * len(clients))
    clients[0].call(tifffile.imwrite, "volume.tiff", VOLUME)
    clients[0].call(np.save, "stack.npy", np.zeros_like(expected))
    call_concurrently(clients, read_tiff_into_mapping)
    assert_array_equal(clients[0].call(np.load, "stack.npy"), expected)


def load_archive_member(path, name):
    with np.load(path) as archive:
        return archive[name]


def test_numpy_save_and_load(clients):
    writer, reader = clients[:2]
    for array in (VOLUME, VOLUME[::-1], VOLUME[3]):
        writer.call(np.save, "array.npy", array)
        assert_array_equal(reader.call(np.load, "array.npy"), array)
        assert_array_equal(reader.call(np.load, "array.npy", mmap_mode="r"), array)
    writer.call(np.savez_compressed, "arrays.npz", first=VOLUME[0], second=VOLUME)
    assert_array_equal(reader.call(load_archive_member, "arrays.npz", "second"), VOLUME)


@contextlib.contextmanager
def fill_mapped_slab(slab, should_flush):
    """Stores `slab` of `VOLUME`, whose pages stay dirty until the context ends."""
    mapping = np.memmap("volume.raw", VOLUME.dtype, "r+", shape=VOLUME.shape)
    mapping[slab] = VOLUME[slab]
    yield
    if should_flush:
        mapping.flush()


@pytest.mark.sanitizer
@pytest.mark.parametrize("should_flush", [True, False], ids=["flush", "unmap"])
def test_two_clients_fill_adjacent_unaligned_slabs_of_a_memmap(clients, should_flush):
    first, second, reader = clients[:3]
    for first_slab, second_slab, initial in [
        (np.s_[:11], np.s_[11:], ~VOLUME),
        (np.s_[:, :150], np.s_[:, 150:], ~VOLUME),
        (np.s_[..., :150], np.s_[..., 150:], np.zeros_like(VOLUME)),
    ]:
        reader.call(initial.tofile, "volume.raw")
        with first.enter_context(fill_mapped_slab, first_slab, should_flush):
            with second.enter_context(fill_mapped_slab, second_slab, should_flush):
                pass
        assert_array_equal(reader.call(np.fromfile, "volume.raw", VOLUME.dtype), VOLUME.ravel())


def create_zarr_array():
    zarr.open("volume.zarr", mode="w", shape=VOLUME.shape, chunks=(6, 64, 64), dtype=VOLUME.dtype)


def write_zarr_slabs(client_index, client_count, slab_row_count, synchronizer=None):
    array = zarr.open("volume.zarr", mode="r+", synchronizer=synchronizer)
    for row in range(0, VOLUME.shape[1], slab_row_count)[client_index::client_count]:
        array[:, row:row + slab_row_count] = VOLUME[:, row:row + slab_row_count]


def test_zarr_clients_write_separate_chunks(clients):
    clients[0].call(create_zarr_array)
    call_concurrently(clients, write_zarr_slabs, len(clients), 64)
    assert_array_equal(clients[1].call(zarr.load, "volume.zarr"), VOLUME)

    clients[0].call(create_zarr_array)
    assert clients[1].call(os.listdir, "volume.zarr") == [".zarray"]


def test_zarr_clients_update_the_same_chunks_under_file_locks(clients):
    clients[0].call(create_zarr_array)
    call_concurrently(clients, write_zarr_slabs, len(clients), 9, zarr.ProcessSynchronizer("locks"))
    assert_array_equal(clients[1].call(zarr.load, "volume.zarr"), VOLUME)


def rewrite_or_read_zarr_chunk(client_index):
    array = zarr.open("chunk.zarr", mode="r+")
    for value in range(1, 500):
        if client_index == 0:
            array[:] = value
        else:
            chunk = array[:]
            assert chunk.min() == chunk.max() > 0


def test_zarr_chunk_is_never_missing_while_it_is_replaced(clients):
    clients[0].call(zarr.save, "chunk.zarr", np.ones(1000))
    call_concurrently(clients, rewrite_or_read_zarr_chunk)
