"""The test machine's kernel may lack Yama, so these tests run in a guest."""

from support.guest import GUEST_TESTS_DIRECTORY, run_pytest_in_guest


def test_yama():
    run_pytest_in_guest(GUEST_TESTS_DIRECTORY / "guest_yama.py")
