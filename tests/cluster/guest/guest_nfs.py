"""Staging with an NFS archive whose clients have cached an earlier state of it."""

import shutil

import pytest

from support.nfs import NfsCluster
from support.posix import MIB
from support.staging import read_tree, write_files
from support.store import Store

SIZES = {f"scan{index % 3}/deep/{index}": index for index in range(12)} | {"volume": 9 * MIB}


@pytest.fixture(scope="module")
def nfs(tmp_path_factory):
    return NfsCluster(tmp_path_factory.mktemp("nfs"))


@pytest.fixture(scope="module")
def running_store(nfs, tmp_path_factory):
    with Store(tmp_path_factory.mktemp("running") / "store") as store:
        store.start(3, *nfs.attach_store(store))
        yield store


def create_outdated_input(nfs, name):
    """Returns the tree of a new directory, of which the clients have cached earlier versions."""
    directory = nfs.server / name
    write_files(directory, {"grown": 1, "replaced": 2, "swapped/file": 3})
    nfs.cache_lookups(name, ["grown", "replaced", "swapped/file", *SIZES])
    # The clients' handles of these two stay valid.
    (directory / "replaced").rename(nfs.server / f"{name}-old-file")
    (directory / "swapped").rename(nfs.server / f"{name}-old-directory")
    write_files(directory, SIZES | {"grown": 100, "replaced": 200, "swapped/file": 300})
    return read_tree(directory)


def test_stage_out_after_cached_negative_lookups(nfs, running_store):
    expected = read_tree(write_files(running_store.mounts[0] / "results", SIZES))
    nfs.cache_lookups("out/results", SIZES)
    running_store.run_cli("stage-out", "/results", nfs.archive / "out/results")
    assert read_tree(nfs.server / "out/results") == expected

    # Now the clients know directories that no longer exist.
    shutil.rmtree(nfs.server / "out")
    running_store.run_cli("stage-out", "/results", nfs.archive / "out/results")
    assert read_tree(nfs.server / "out/results") == expected


def test_verify_sees_the_server_and_not_the_cache(nfs, running_store, tmp_path):
    report = tmp_path / "report"
    write_files(nfs.server / "verified", {"old": 1})
    nfs.cache_lookups("verified", ["old", "new/file"])
    write_files(running_store.mounts[0] / "verified", {"old": 100, "new/file": 200})
    # No daemon uses the client of `verify`.
    running_store.run_cli("stage-out", "/verified", nfs.server / "verified", "--report", report)
    report.write_text(report.read_text().replace(str(nfs.server), str(nfs.archive)))
    running_store.run_cli("verify", report)

    (nfs.server / "verified/old").rename(nfs.server / "moved")
    assert "old" in running_store.run_cli("verify", report, expected_code=1).stderr


def test_blocking_stage_in_after_cached_attributes(nfs, running_store):
    expected = create_outdated_input(nfs, "blocking")
    running_store.run_cli("stage-in", nfs.archive / "blocking", "/raw")
    assert read_tree(running_store.mounts[0] / "raw") == expected


def test_overlapped_staging_after_cached_lookups(nfs, store):
    expected = create_outdated_input(nfs, "input")
    nfs.cache_lookups("output", expected)
    store.run_job(3, *nfs.attach_store(store), "--stage-in", nfs.archive / "input", "/raw",
                  "--stage-out", "/results", nfs.archive / "output", "--", "sh", "-ec",
                  'cd "$MAYFLY_ROOT"; mkdir -p results; cp -a raw/. results; sleep 3')
    assert read_tree(nfs.server / "output") == expected
