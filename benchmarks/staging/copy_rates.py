"""Blocking stage-in and stage-out: against the archive's cap, and against cp on other systems."""

import json
import pickle
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.comparison.measurement import UNSHARE
from benchmarks.comparison.peers import PEERS, run_command
from benchmarks.comparison.settings import MEAN_PROJECTION_BYTES, MIB, Metrics, Settings

from .dataset import INPUT_NAMES, generate_input, get_store_options, run_mayfly
from .slow_archive import SlowArchive

CAP_BYTES_PER_SECOND = 1_000_000_000
COPIES_PER_NODE = 4
# MooseFS locks a chunk of this size for each writer.
RANGE_MIB = 64

# The arguments of these scripts are the source, the destination, and file names or a range's index.
COPY_FILES = 'cd "$1" && cp --preserve=mode,timestamps -t "$2" "${@:3}"'
VERIFY_FILES = ('expected=$(cksum "${@:3}") && cd "$2" && sync "${@:3}" . && '
                '[[ $(cksum "${@:3}") == "$expected" ]]')
COPY_RANGE = (f'offset=$(($3 * {RANGE_MIB})) && dd if="$1/0" of="$2/0" bs=1M skip=$offset '
              f'seek=$offset count={RANGE_MIB} conv=notrunc,fsync')
VERIFY_RANGE = f'cmp -i ${{offset}}M -n {RANGE_MIB}M "$1/0" "$2/0"'

# Copies the store's directory of the given name from or to a directory of the archive.
Copy = Callable[[str, Path], None]


def time_round_trips(settings: Settings, names: tuple[str, ...], copy_in: Copy,
                     copy_out: Copy) -> Metrics:
    metrics = {}
    output = settings.archive_directory / "output"
    for name in names:
        source = generate_input(settings, name)
        for direction, copy, directory in (("in", copy_in, source), ("out", copy_out, output)):
            start_time = time.monotonic()
            copy(name, directory)
            metrics[f"{name} {direction}, s"] = time.monotonic() - start_time
        subprocess.run(["diff", "-rq", source, output], capture_output=True, check=True)
        shutil.rmtree(output)
    return metrics


def time_mayfly(settings: Settings, names: tuple[str, ...],
                environment: dict[str, str] | None = None) -> Metrics:
    run_mayfly(settings, "up", *get_store_options(settings), environment=environment)
    try:
        return time_round_trips(
            settings, names,
            lambda name, directory: run_mayfly(settings, "stage-in", directory, name),
            lambda name, directory: run_mayfly(settings, "stage-out", name, directory))
    finally:
        run_mayfly(settings, "down")


def measure_capped(settings: Settings) -> Metrics:
    archive = SlowArchive(settings, CAP_BYTES_PER_SECOND)
    input_bytes = settings.projection_count * MEAN_PROJECTION_BYTES
    times = time_mayfly(settings, ("projections", "huge"), archive.environment)
    metrics = {"archive traffic, MB": archive.get_byte_count(6 * input_bytes) / 1e6}
    for name, seconds in times.items():
        rate = input_bytes * (2 if name.endswith("out, s") else 1) / seconds
        metrics[name.replace(", s", ", percent of cap")] = 100 * rate / CAP_BYTES_PER_SECOND
    return metrics


def copy_in_parallel(settings: Settings, mounts: list[Path], is_copy_out: bool, name: str,
                     directory: Path) -> None:
    """Divides the files, or the ranges of a single file, among all mounts."""
    process_count = COPIES_PER_NODE * len(mounts)
    files = list((settings.archive_directory / name).iterdir())
    if len(files) == 1:
        scripts = [COPY_RANGE, VERIFY_RANGE]
        parts = [[str(index)] for index in range(files[0].stat().st_size // (RANGE_MIB * MIB) + 1)]
    else:
        scripts = [COPY_FILES, VERIFY_FILES]
        parts = [[file.name for file in files[index::process_count]]
                 for index in range(process_count)]
    script = " && ".join(scripts if is_copy_out else scripts[:1])
    (directory if is_copy_out else mounts[0] / name).mkdir()

    def copy_part(index: int) -> None:
        paths = [directory, mounts[index % len(mounts)] / name]
        if is_copy_out:
            paths.reverse()
        subprocess.run(["bash", "-c", script, "bash", *paths, *parts[index]], check=True)

    with ThreadPoolExecutor(process_count) as pool:
        list(pool.map(copy_part, range(len(parts))))


def time_peer(settings: Settings) -> Metrics:
    run_command("ip", "link", "set", "lo", "up")
    copy = partial(copy_in_parallel, settings, PEERS[settings.system](settings))
    return time_round_trips(settings, INPUT_NAMES, partial(copy, False), partial(copy, True))


def measure_uncapped(settings: Settings) -> Metrics:
    if settings.system not in PEERS:
        return time_mayfly(settings, INPUT_NAMES)
    output = subprocess.run([*UNSHARE, sys.executable, "-m", __name__],
                            input=pickle.dumps(settings), capture_output=True, check=True).stdout
    return dict(json.loads(output))


if __name__ == "__main__":
    print(json.dumps(time_peer(pickle.load(sys.stdin.buffer))))
