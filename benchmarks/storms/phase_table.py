"""Prints the output of the storm main-job, read from stdin, as a table with a row for each phase.

Usage: python3 -m benchmarks.storms main-job ... | python3 -m benchmarks.storms.phase_table
"""

import json
import sys
from collections.abc import Iterable

MIB = 1 << 20
SHARES = ("daemons", "workers", "kernel", "stolen", "idle", "disk")
HEADINGS = ("Phase", "Half, s", "90%, s", "Last, s", *(name.capitalize() for name in SHARES),
            "Link, MiB/s", "MiB a node: read or written; sent, mean; most", "Retransmits",
            "A request, s: median; p99", "Stolen, last five")


def format_table(lines: Iterable[str]) -> str:
    measurements = {line["name"]: line for line in map(json.loads, lines)}
    node_count = measurements["bring-up"]["nodes"]
    profiles = {name.removeprefix("profile-"): profile for name, profile in measurements.items()
                if name.startswith("profile-")}
    rows = [list(HEADINGS), ["---"] * len(HEADINGS)]
    for name, profile in profiles.items():
        calls = measurements[name]
        has_workers = "bytes" in calls
        rows.append([
            name, *(f"{profile[key]:.1f}" for key in ("half_seconds", "most_seconds", "seconds")),
            *(f"{profile[key]:.0%}" for key in SHARES), f"{profile['link_mib_per_second']:.1f}",
            (f"{calls['bytes'] / MIB / node_count:.0f}; " if has_workers else "")
            + f"{profile['mean_sent_mib']:.0f}; {profile['max_sent_mib']:.0f}",
            f"{profile['mean_retransmits']:.0f}",
            f"{calls['p50_us'] / 1e6:.2g}; {calls['p99_us'] / 1e6:.2g}" if has_workers else "",
            f"{profile['last_hosts_stolen']:.0%}"])
    total_seconds = sum(profile["seconds"] for name, profile in profiles.items()
                        if name != "barrier")
    rows.append(["All, without barrier", "", "", f"{total_seconds:.1f}"])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


if __name__ == "__main__":
    print(format_table(sys.stdin))
