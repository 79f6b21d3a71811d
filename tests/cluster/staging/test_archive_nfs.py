"""Staging with an archive on the kernel's NFS server and clients."""

from support.guest import GUEST_TESTS_DIRECTORY, run_pytest_in_guest


def test_staging_ignores_client_caches():
    run_pytest_in_guest(GUEST_TESTS_DIRECTORY / "guest_nfs.py")


def test_precopies_and_checkpoints_ignore_client_caches():
    run_pytest_in_guest(GUEST_TESTS_DIRECTORY / "guest_nfs_drain.py")
