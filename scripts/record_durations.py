"""Records the durations of the slow tests, by which a run starts the longest first.

It reads the JUnit XML that `scripts/test.sh` has left in build/logs.
"""

import json
from collections import defaultdict
from pathlib import Path
from statistics import mean
from xml.etree import ElementTree

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
MIN_SECONDS = 2


def read_test_cases(pattern: str) -> list[dict[str, str]]:
    paths = list((REPOSITORY_DIRECTORY / "build/logs").glob(pattern))
    if not paths:
        raise SystemExit(f"build/logs has no {pattern}; run scripts/test.sh first")
    return [case.attrib for path in paths for case in ElementTree.parse(path).iter("testcase")]


def select_slow_tests(durations: dict[str, float]) -> dict[str, int]:
    return {name: round(seconds) for name, seconds in sorted(durations.items())
            if seconds >= MIN_SECONDS}


def record_cluster_tests() -> None:
    """The cases of a test function share their mean."""
    samples: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for case in read_test_cases("release-*.xml"):
        module = [part for part in case["classname"].split(".") if part.startswith("test_")][-1]
        function = case["name"].partition("[")[0].partition("@")[0]
        samples[module][function].append(float(case["time"]))
    durations = {module: select_slow_tests({name: mean(times) for name, times in functions.items()})
                 for module, functions in sorted(samples.items())}
    (REPOSITORY_DIRECTORY / "tests/cluster/durations.json").write_text(
        json.dumps(durations, indent=1) + "\n")


def record_unit_tests() -> None:
    """Writes CTest's cost data: a name without spaces, a run count and the seconds."""
    durations = select_slow_tests({case["name"]: float(case["time"])
                                   for case in read_test_cases("hooks-unit.xml")})
    (REPOSITORY_DIRECTORY / "tests/unit/durations.txt").write_text(
        "".join(f"{name} 1 {seconds}\n" for name, seconds in durations.items() if " " not in name))


if __name__ == "__main__":
    record_cluster_tests()
    record_unit_tests()
