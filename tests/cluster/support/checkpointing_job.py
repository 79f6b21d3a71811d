"""A job that writes results and a checkpoint in each generation, and resumes from the checkpoint.

It logs each completed step outside the store, as a JSON array of a kind and a value.
Usage: checkpointing_job.py SETTINGS_JSON LOG_FILE
"""

import json
import os
import random
import shutil
import signal
import sys
import time
from dataclasses import dataclass
from pathlib import Path

GENERATION_COUNT = 10
RESULTS_PER_GENERATION = 3
PART_COUNT = 4
HEADER_BYTES = 8
EXIT_CODE_AFTER_SIGTERM = 3


@dataclass(frozen=True)
class Settings:
    layout: str
    part_bytes: int
    part_seconds: float  # The delay after each part of a checkpoint.
    compute_seconds: float  # The delay after each checkpoint.
    handles_sigterm: bool  # Completes the generation before it exits.
    # After this generation, the job waits until the file LOG_FILE.proceed exists.
    waiting_generation: int


class TornCheckpointError(Exception):
    pass


def get_result_names(last_generation):
    return [f"scan{generation % 3}/result-{generation}-{index}"
            for generation in range(1, last_generation + 1)
            for index in range(RESULTS_PER_GENERATION)]


def make_result(name):
    generator = random.Random(name)
    return generator.randbytes(generator.choice([0, 100, 20_000, 200_000]))


class Layout:
    """`directories` are the paths of one checkpoint directory on different nodes."""

    options = ()  # Of `mayfly run`. A layout without a marker is whole at each clean instant.

    def __init__(self, settings, directories):
        self.settings = settings
        self.directories = directories
        self.directory = directories[0]

    def make_part(self, generation, index):
        filler = random.Random(f"{generation}/{index}").randbytes(self.settings.part_bytes)
        return generation.to_bytes(HEADER_BYTES, "little") + filler[HEADER_BYTES:]

    def generate_parts(self, generation):
        for index in range(PART_COUNT):
            yield index, self.make_part(generation, index)
            time.sleep(self.settings.part_seconds)

    def load_generation(self):
        """Returns the checkpoint's generation, or 0 without one. It must be whole."""
        generation = self.read_generation()
        if generation:
            parts = self.read_parts(generation)
            summary = [(int.from_bytes(part[:HEADER_BYTES], "little"), len(part)) for part in parts]
            if parts != [self.make_part(generation, index) for index in range(PART_COUNT)]:
                raise TornCheckpointError(
                    f"generation {generation} has the (generation, size) parts {summary}")
        return generation


class FilePerPartLayout(Layout):
    def write_parts(self, generation):
        for index, part in self.generate_parts(generation):
            directory = self.directories[index % len(self.directories)]
            (directory / self.get_part_name(generation, index)).write_bytes(part)

    def read_parts(self, generation):
        return [(self.directory / self.get_part_name(generation, index)).read_bytes()
                for index in range(PART_COUNT)]


class GenerationDirectories(FilePerPartLayout):
    def get_part_name(self, generation, index):
        return f"step-{generation}/part-{index}"

    def save_generation(self, generation):
        current = self.directory / f"step-{generation}"
        current.mkdir(exist_ok=True)
        self.write_parts(generation)
        (current / "done").touch()
        for directory in set(self.directory.iterdir()) - {current}:
            (directory / "done").unlink(missing_ok=True)
            shutil.rmtree(directory)

    def read_generation(self):
        return max((int(marker.parent.name.removeprefix("step-"))
                    for marker in self.directory.glob("step-*/done")), default=0)


class RewrittenWithMarker(FilePerPartLayout):
    options = ("--checkpoint-marker", "marker")

    def get_part_name(self, generation, index):
        return f"part-{index}"

    def save_generation(self, generation):
        self.write_parts(generation)
        temporary_path = self.directory.with_name("marker")
        temporary_path.write_text(str(generation))
        temporary_path.replace(self.directory / "marker")

    def read_generation(self):
        marker = self.directory / "marker"
        return int(marker.read_text()) if marker.exists() else 0


class SingleFileLayout(Layout):
    def read_generation(self):
        path = self.directory / "state"
        return int.from_bytes(path.read_bytes()[:HEADER_BYTES], "little") if path.exists() else 0

    def read_parts(self, generation):
        contents, size = (self.directory / "state").read_bytes(), self.settings.part_bytes
        return [contents[offset:offset + size] for offset in range(0, len(contents), size)]


class ReplacedByRename(SingleFileLayout):
    def save_generation(self, generation):
        with open(self.directory / "state.new", "wb", buffering=0) as file:
            for _, part in self.generate_parts(generation):
                file.write(part)
        (self.directory / "state.new").replace(self.directory / "state")


class SyncedSharedFile(SingleFileLayout):
    """Each node keeps the file open, overwrites its parts, and syncs after all are written."""

    descriptors = ()

    def save_generation(self, generation):
        self.descriptors = self.descriptors or [
            os.open(directory / "state", os.O_WRONLY | os.O_CREAT, 0o644)
            for directory in self.directories]
        for index, part in self.generate_parts(generation):
            os.pwrite(self.descriptors[index % len(self.descriptors)], part, index * len(part))
        for descriptor in self.descriptors:
            os.fsync(descriptor)


LAYOUTS = {layout.__name__: layout for layout in
           [GenerationDirectories, ReplacedByRename, RewrittenWithMarker, SyncedSharedFile]}


class Job:
    def __init__(self, settings, log_path):
        self._settings = settings
        self._log = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._proceed_path = Path(f"{log_path}.proceed")
        self._mounts = list(map(Path, os.environ["MAYFLY_MOUNTS"].split(":")))
        self._is_terminating = False

    def log_event(self, kind, value=None):
        os.write(self._log, f"{json.dumps([kind, value])}\n".encode())

    def handle_signal(self, number, _):
        self.log_event("signal", number)
        self._is_terminating |= number == signal.SIGTERM

    def write_results(self, generation):
        """The first result appears by a rename, and the others are written under their names."""
        for index, name in enumerate(get_result_names(generation)[-RESULTS_PER_GENERATION:]):
            mount = self._mounts[(generation + index) % len(self._mounts)]
            path = mount / "results" / name
            path.parent.mkdir(exist_ok=True)
            written_path = path if index else mount / "result"
            written_path.write_bytes(make_result(name))
            written_path.replace(path)
            self.log_event("result", name)

    def run_generations(self):
        """Returns the exit code."""
        signal.signal(signal.SIGUSR1, self.handle_signal)
        if self._settings.handles_sigterm:
            signal.signal(signal.SIGTERM, self.handle_signal)
        for name in ["results", "checkpoint"]:
            (self._mounts[0] / name).mkdir(exist_ok=True)
        layout = LAYOUTS[self._settings.layout](
            self._settings, [mount / "checkpoint" for mount in self._mounts])
        restored_generation = layout.load_generation()
        self.log_event("restored", restored_generation)
        for generation in range(restored_generation + 1, GENERATION_COUNT + 1):
            self.write_results(generation)
            layout.save_generation(generation)
            self.log_event("checkpoint", generation)
            time.sleep(self._settings.compute_seconds)
            while generation == self._settings.waiting_generation and not (
                    self._is_terminating or self._proceed_path.exists()):
                time.sleep(0.01)
            if self._is_terminating:
                return EXIT_CODE_AFTER_SIGTERM
        self.log_event("finished")
        return 0


if __name__ == "__main__":
    # The interpreter's finalization would restore the default actions of the signals.
    os._exit(Job(Settings(**json.loads(sys.argv[1])), sys.argv[2]).run_generations())
