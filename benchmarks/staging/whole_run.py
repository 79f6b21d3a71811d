"""The time from launch to the end of teardown, against a slow archive."""

import shutil
import subprocess
import sys
import time

from benchmarks.comparison.settings import MEAN_PROJECTION_BYTES, RANKS_PER_NODE, Metrics, Settings

from . import application
from .dataset import generate_input, get_store_options, run_mayfly
from .slow_archive import SlowArchive

MODES = ("direct", "blocking", "overlapped", "overlapped-killed", "overlapped-limited",
         "overlapped-in-order")
# overlapped-limited sets --archive-bandwidth to this part of the archive's cap.
LIMIT_FRACTION = 0.98


def run_application(settings: Settings, environment: dict[str, str], cap: int) -> None:
    archive = settings.archive_directory
    command = [sys.executable, application.__file__, f"--projections={settings.projection_count}",
               f"--processes={RANKS_PER_NODE * settings.node_count}"]
    if settings.system == "direct":
        subprocess.run([*command, f"--roots={archive}"], env=environment, capture_output=True,
                       check=True)
        return
    if settings.system.endswith("-killed"):
        command.append(f"--kill-with={settings.binary_directory}/mayfly")
    if settings.system.endswith("-in-order"):
        command.append("--in-order")
    limit = int(LIMIT_FRACTION * cap) if settings.system.endswith("-limited") else 0
    run_mayfly(settings, "run", *get_store_options(settings), f"--archive-bandwidth={limit}",
               f"--staging={settings.system.partition('-')[0]}",
               "--stage-in", archive / "projections", "/projections",
               "--stage-out", "/results", archive / "results", "--", *command,
               environment=environment)


def measure_whole_run(settings: Settings) -> Metrics:
    source = generate_input(settings, "projections")
    step_count = settings.projection_count // (RANKS_PER_NODE * settings.node_count)
    compute_seconds = step_count * application.STEP_SECONDS
    application_bytes = settings.projection_count * MEAN_PROJECTION_BYTES * 3 // 2
    # At this rate, a direct run spends a third of its time in I/O.
    cap = int(application_bytes / (compute_seconds / 2))
    archive = SlowArchive(settings, cap)
    start_time = time.monotonic()
    run_application(settings, archive.environment, cap)
    seconds = time.monotonic() - start_time
    results = settings.archive_directory / "results"
    for path in source.iterdir():
        if (results / path.name).read_bytes() != path.read_bytes()[:MEAN_PROJECTION_BYTES // 2]:
            raise RuntimeError(f"the result of {path} is wrong")
    shutil.rmtree(results)
    return {"launch to teardown, s": seconds,
            "percent of compute time": 100 * seconds / compute_seconds,
            "archive traffic, MB": archive.get_byte_count(application_bytes) / 1e6}
