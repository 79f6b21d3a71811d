"""Decides when a test starts. See "Scheduling" in docs/testing.md."""

import collections
import json
import os
import time
from pathlib import Path

# For each module, the seconds of one case of each slow function, from scripts/record_durations.py.
DURATIONS = json.loads((Path(__file__).parents[1] / "durations.json").read_text())
MIN_LONG_SECONDS = 10
GUEST_FUNCTIONS = {"run_in_guest", "run_pytest_in_guest"}
UNRECORDED_GUEST_SECONDS = 100
UNRECORDED_MODULE_SECONDS = 5

MIN_IDLE_FRACTION = 0.3
IDLE_SAMPLE_SECONDS = 0.1
MAX_IDLE_WAIT_SECONDS = 10


def get_group_name(item):
    marker = item.get_closest_marker("xdist_group")
    return marker and marker.kwargs.get("name", *marker.args)


def get_expected_seconds(item):
    if seconds := DURATIONS.get(item.path.stem, {}).get(item.originalname):
        return seconds
    if not GUEST_FUNCTIONS.isdisjoint(item.function.__code__.co_names):
        return UNRECORDED_GUEST_SECONDS
    return 0 if item.path.stem in DURATIONS else UNRECORDED_MODULE_SECONDS


def is_long_test(item):
    """The fault tests limit their clients' stalls, and the members of a group are large."""
    return bool(get_expected_seconds(item) >= MIN_LONG_SECONDS or get_group_name(item)
                or "start_cluster" in item.fixturenames)


def order_tests(items, worker_count):
    """Returns `items` by decreasing duration, in which a group counts as one test.

    xdist gives each worker two tests at the start, so the shortest follow the longest.
    """
    units = collections.defaultdict(list)
    for item in items:
        units[get_group_name(item) or item].append(item)
    order = sorted(units.values(), key=lambda unit: -sum(map(get_expected_seconds, unit)))
    longest, others = order[:worker_count], order[worker_count:]
    order = longest + others[-worker_count:] + others[:-worker_count]
    return [item for unit in order for item in unit]


def read_processor_ticks():
    """Returns the ticks in which the processors did not run anything, and all ticks."""
    with open("/proc/stat") as file:
        user, nice, system, idle, iowait, irq, softirq = map(int, file.readline().split()[1:8])
    return idle + iowait, user + nice + system + idle + iowait + irq + softirq


def wait_for_idle_processors(worker_id):
    """Delays the workers beyond the first $MAYFLY_BASE_WORKER_COUNT while the machine is busy."""
    base_worker_count = os.environ.get("MAYFLY_BASE_WORKER_COUNT")
    if base_worker_count is None or int(worker_id.removeprefix("gw")) < int(base_worker_count):
        return
    deadline = time.monotonic() + MAX_IDLE_WAIT_SECONDS
    while time.monotonic() < deadline:
        first_idle_ticks, first_total_ticks = read_processor_ticks()
        time.sleep(IDLE_SAMPLE_SECONDS)
        idle_ticks, total_ticks = read_processor_ticks()
        if idle_ticks - first_idle_ticks >= MIN_IDLE_FRACTION * (total_ticks - first_total_ticks):
            return
