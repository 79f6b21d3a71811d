"""Tasks that several nodes claim by `rename`."""

import contextlib
import os
import random
import threading
import time

from support.posix import run_in_parallel

TASK_COUNT = 200


def claim_tasks(directories, separator, rename=os.rename):
    """Renames each old task to new in all `directories` at once. Returns each success's index."""
    def claim_in_directory(directory):
        indexes = []
        for index in range(TASK_COUNT):
            barrier.wait(120)
            time.sleep(random.random() * 0.001)
            with contextlib.suppress(FileNotFoundError):
                rename(*(f"{directory}/{state}{separator}{index}" for state in ("old", "new")))
                indexes.append(index)
        return indexes

    barrier = threading.Barrier(len(directories))
    return sorted(sum(run_in_parallel(claim_in_directory, directories), []))


def create_tasks(directory, separator, create_task):
    for state in ("old", "new"):
        (directory / state).mkdir(exist_ok=True)
    for index in range(TASK_COUNT):
        create_task(directory / f"old{separator}{index}")
