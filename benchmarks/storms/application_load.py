"""Runs one application pattern in many processes of a node, until standard input is closed.

It then prints the times at which operations completed, as JSON. Every byte read is checked.
"""

import argparse
import itertools
import json
import multiprocessing
import random
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

BLOCK_BYTES = 1 << 20
BLOCKS_PER_FILE = 8
SMALL_FILE_BYTES = 3901
LIVE_SMALL_FILE_COUNT = 100
RANDOM_BYTES = random.Random(1).randbytes(BLOCK_BYTES)

stop_event = multiprocessing.Event()


@dataclass(frozen=True)
class Worker:
    root: Path
    host_index: int
    host_count: int
    process_index: int
    process_count: int
    input_file_count: int  # Of each process.

    def get_input_path(self, host_index: int, process_index: int, file_index: int) -> Path:
        return self.root / "input" / f"{host_index}-{process_index}-{file_index}"

    def get_output_directory(self) -> Path:
        return self.root / f"output-{self.host_index}-{self.process_index}"


def make_block(path: Path, block_index: int, size: int = BLOCK_BYTES) -> bytes:
    header = f"{path.name}:{block_index}:".encode()
    return header + RANDOM_BYTES[len(header):size]


def write_large_file(path: Path) -> Iterator[None]:
    with path.open("wb") as file:
        for block_index in range(BLOCKS_PER_FILE):
            file.write(make_block(path, block_index))
            yield


def check_block(path: Path, block_index: int, block: bytes, size: int = BLOCK_BYTES) -> None:
    if block != make_block(path, block_index, size):
        raise ValueError(f"block {block_index} of {path} has wrong contents")


def write_input(worker: Worker) -> Iterator[None]:
    (worker.root / "input").mkdir(exist_ok=True)
    for index in range(worker.input_file_count):
        yield from write_large_file(
            worker.get_input_path(worker.host_index, worker.process_index, index))


def write_large_files(worker: Worker) -> Iterator[None]:
    for index in itertools.count():
        yield from write_large_file(worker.get_output_directory() / str(index))


def read_large_files(worker: Worker) -> Iterator[None]:
    generator = random.Random()
    while True:
        path = worker.get_input_path(*map(generator.randrange, (
            worker.host_count, worker.process_count, worker.input_file_count)))
        with path.open("rb") as file:
            for block_index in range(BLOCKS_PER_FILE):
                check_block(path, block_index, file.read(BLOCK_BYTES))
                yield


def cycle_small_files(worker: Worker) -> Iterator[None]:
    """Each operation creates a file, and reads and removes an older one."""
    for index in itertools.count():
        path = worker.get_output_directory() / str(index)
        path.write_bytes(make_block(path, 0, SMALL_FILE_BYTES))
        if index >= LIVE_SMALL_FILE_COUNT:
            path = path.with_name(str(index - LIVE_SMALL_FILE_COUNT))
            check_block(path, 0, path.read_bytes(), SMALL_FILE_BYTES)
            path.unlink()
        yield


PATTERNS: dict[str, Callable[[Worker], Iterator[None]]] = {
    "write": write_large_files, "read": read_large_files, "small": cycle_small_files}


def run_worker(pattern: str, worker: Worker) -> list[float]:
    if pattern == "input":
        return [time.time() for _ in write_input(worker)]
    worker.get_output_directory().mkdir()
    operations = itertools.takewhile(lambda _: not stop_event.is_set(), PATTERNS[pattern](worker))
    end_times = [time.time() for _ in operations]
    shutil.rmtree(worker.get_output_directory())
    return end_times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", choices=["input", *PATTERNS])
    parser.add_argument("root", type=Path)
    for name in ("host_index", "host_count", "process_count", "input_file_count"):
        parser.add_argument(name, type=int)
    arguments = parser.parse_args()
    tasks = [(arguments.pattern, Worker(arguments.root, arguments.host_index, arguments.host_count,
                                        index, arguments.process_count, arguments.input_file_count))
             for index in range(arguments.process_count)]
    with multiprocessing.get_context("fork").Pool(len(tasks)) as pool:
        results = pool.starmap_async(run_worker, tasks, chunksize=1)
        sys.stdin.read()
        stop_event.set()
        print(json.dumps(list(itertools.chain.from_iterable(results.get()))))


if __name__ == "__main__":
    main()
