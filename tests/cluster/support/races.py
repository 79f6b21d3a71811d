"""Runs calls against each other."""

import contextlib
import multiprocessing
import os
import time

RACE_SECONDS = 3
ASSERTION_EXIT_CODE = 3


def count_rounds():
    """Yields 1, 2 and so on for RACE_SECONDS."""
    deadline, round_count = time.monotonic() + RACE_SECONDS, 0
    while round_count == 0 or time.monotonic() < deadline:
        yield (round_count := round_count + 1)


@contextlib.contextmanager
def repeat_in_processes(*functions, max_seconds=300):
    """Unlike threads, they also run during this process's page faults and `msync` calls."""
    is_stopped, end_time = multiprocessing.RawValue("b"), time.monotonic() + max_seconds

    def repeat_function(function):
        try:
            while not is_stopped.value and time.monotonic() < end_time:
                function()
        except AssertionError:
            os._exit(ASSERTION_EXIT_CODE)
        os._exit(0)  # The normal exit fails if xdist runs the test outside the main thread.

    processes = [multiprocessing.Process(target=repeat_function, args=(function,), daemon=True)
                 for function in functions]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        is_stopped.value = 1
        deadline = time.monotonic() + 120
        for process in processes:
            process.join(deadline - time.monotonic())
    exit_codes = {process.exitcode for process in processes}
    if exit_codes - {0, ASSERTION_EXIT_CODE}:
        raise RuntimeError(f"a process has hung or raised an error: exit codes {exit_codes}")
    assert exit_codes == {0}
