"""Ends a forked worker with SIGTERM, as the exit of a `multiprocessing.Pool` does."""

import multiprocessing
import signal

worker = multiprocessing.get_context("fork").Process(target=signal.pause)
worker.start()
worker.terminate()
worker.join()
assert worker.exitcode == -signal.SIGTERM
