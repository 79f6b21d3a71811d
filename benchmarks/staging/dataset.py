"""The files that the benchmarks copy, and the store that receives them."""

import random
import subprocess
from pathlib import Path

from benchmarks.comparison.settings import MEAN_PROJECTION_BYTES, Settings

INPUT_NAMES = ("projections", "huge", "tiny")
TINY_FILES_PER_PROJECTION = 64
TINY_FILE_BYTES = 100


def generate_input(settings: Settings, name: str) -> Path:
    """Returns the archive's directory `name`, which it fills with random files if it is new."""
    directory = settings.archive_directory / name
    if directory.exists():
        return directory
    directory.mkdir()
    generator = random.Random(settings.seed)
    pool = generator.randbytes(2 * MEAN_PROJECTION_BYTES)
    count, size = settings.projection_count, MEAN_PROJECTION_BYTES
    if name == "tiny":
        count, size = count * TINY_FILES_PER_PROJECTION, TINY_FILE_BYTES
    for index in range(count):
        offset = generator.randrange(MEAN_PROJECTION_BYTES)
        with open(directory / ("0" if name == "huge" else f"{index:06}"), "ab") as file:
            file.write(pool[offset:offset + size])
    return directory


def get_store_options(settings: Settings) -> list[object]:
    return ["--launcher=local", f"--nodes={settings.node_count}", "--disk=0",
            f"--memory={settings.node_memory_bytes}"]


def run_mayfly(settings: Settings, *arguments: object,
               environment: dict[str, str] | None = None) -> None:
    command = [settings.binary_directory / "mayfly",
               f"--state-dir={settings.scratch_directory}/state", *arguments]
    subprocess.run([str(word) for word in command], env=environment, capture_output=True,
                   check=True)
