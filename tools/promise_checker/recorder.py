"""Runs the workers of one node, and the final read-back."""

import errno
import multiprocessing
import os
import signal
import time
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.synchronize import Event

from .history import Kind
from .worker import RecorderOptions, Worker
from .workloads import MIXES

# After these errors no step can succeed: the daemon is dead, or the store is full.
FINAL_ERRORS = (errno.ENOTCONN, errno.ENOSPC)
ERROR_DELAY_SECONDS = 0.05


@contextmanager
def open_worker(options: RecorderOptions, local_index: int, name: str,
                is_final: bool = False) -> Iterator[Worker]:
    """The log is unbuffered, so that it is complete if the process is killed."""
    options.log_directory.mkdir(parents=True, exist_ok=True)
    with open(options.log_directory / f"node{options.node}-{name}.jsonl", "xb", buffering=0) as log:
        worker = Worker(options, local_index, log, is_final)
        yield worker
        with worker.record_operation(Kind.FINISH, "."):
            pass


def record_input(options: RecorderOptions) -> None:
    """Creates the input of this node's workers in `options.directory`, which is in the archive."""
    for local_index in range(options.workers_per_node):
        with open_worker(options, local_index, f"input{local_index}") as worker:
            for create_workload in MIXES[options.mix]:
                workload = create_workload(worker)
                workload.set_up()
                workload.create_input()


def run_worker(options: RecorderOptions, local_index: int, deadline: float, step_count: int,
               stop: Event) -> None:
    with open_worker(options, local_index, f"worker{local_index}") as worker:
        workloads = [create_workload(worker) for create_workload in MIXES[options.mix]]
        weights = list(MIXES[options.mix].values())
        with worker.record_operation(Kind.SET_UP, "."):
            for workload in workloads:
                workload.set_up()
        for _ in range(step_count):
            if stop.is_set() or time.monotonic() >= deadline:
                break
            try:
                worker.random.choices(workloads, weights)[0].run_step()
            except OSError as error:
                if error.errno in FINAL_ERRORS:
                    break
                time.sleep(ERROR_DELAY_SECONDS)


def record_load(options: RecorderOptions, duration_seconds: float, step_count: int) -> bool:
    """Runs until either limit or SIGTERM. Returns whether every worker exited normally."""
    context = multiprocessing.get_context("fork")
    stop = context.Event()
    deadline = time.monotonic() + duration_seconds
    processes = [context.Process(target=run_worker,
                                 args=(options, local_index, deadline, step_count, stop))
                 for local_index in range(options.workers_per_node)]
    # The workers inherit the blocked signal, so it interrupts none of their system calls.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    for process in processes:
        process.start()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
    for process in processes:
        process.join()
    return all(process.exitcode == 0 for process in processes)


def record_read_back(options: RecorderOptions, part_index: int, part_count: int) -> None:
    """Reads one part of the targets. All workers must have ended, and dead nodes been evicted."""
    with open_worker(options, 0, "read-back", is_final=True) as worker:
        for create_workload in MIXES[options.mix]:
            workload = create_workload(worker)
            for target in workload.list_targets():
                if zlib.crc32(os.fsencode(target)) % part_count != part_index:
                    continue
                with suppress(OSError):
                    workload.read_target(target)
