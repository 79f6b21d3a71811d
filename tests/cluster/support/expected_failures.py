"""Keeps `xfail(raises=AssertionError)` from excusing a test's set-up."""

import contextlib


@contextlib.contextmanager
def require_success():
    """Turns a failed assertion, such as a timeout of `wait_until`, into a RuntimeError."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("the set-up of the test has failed") from error
