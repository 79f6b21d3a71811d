"""The output of benchmarks that compare systems over repeated runs."""

import statistics

from .settings import Metrics


def format_cell(values: list[float]) -> str:
    if not values:
        return ""
    median = statistics.median(values)
    digits = 0 if median >= 100 else 1 if median >= 10 else 2
    return f"{median:.{digits}f} ({min(values):.{digits}f}-{max(values):.{digits}f})"


def print_table(workload: str, runs: dict[str, list[Metrics]]) -> None:
    """Prints each metric's median and range as Markdown."""
    print(f"\n| {workload} | {' | '.join(runs)} |\n|{'---|' * (len(runs) + 1)}")
    for name in dict.fromkeys(name for column in runs.values() for run in column for name in run):
        cells = [format_cell([run[name] for run in column if name in run])
                 for column in runs.values()]
        print(f"| {name} | {' | '.join(cells)} |", flush=True)
