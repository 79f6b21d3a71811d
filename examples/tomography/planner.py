"""Finds the tasks of a stage whose outputs are missing and still needed.

Writes them to a plan for the workers, and prints the number of tasks and the plan's name.
"""

import argparse
import json
import os
import sys
import uuid
from pathlib import Path

from layout import PREVIEW_FILE_NAME, Geometry, get_image_name, get_scan_directory

STAGES = ("normalize", "sinograms", "reconstruct")
PROJECTIONS_PER_TASK = 32
ROWS_PER_SLAB = 16


def split_range(count: int, step: int) -> list[range]:
    return [range(start, min(start + step, count)) for start in range(0, count, step)]


def list_scan_files(parent: Path, scan_index: int) -> set[str]:
    try:
        return set(os.listdir(get_scan_directory(parent, scan_index)))
    except FileNotFoundError:
        return set()


def get_result_names(geometry: Geometry, rows: range) -> set[str]:
    preview_names = {PREVIEW_FILE_NAME} if geometry.get_preview_row() in rows else set()
    return {get_image_name("volume", rows.start)} | preview_names


def find_pending_tasks(
    stage: str, geometry: Geometry, result_names: set[str], work_names: set[str]
) -> list[range]:
    """Returns the rows or projections of each pending task of one scan."""
    slabs = [rows for rows in split_range(geometry.row_count, ROWS_PER_SLAB)
             if not get_result_names(geometry, rows) <= result_names]
    if stage == "reconstruct":
        return slabs
    slabs = [rows for rows in slabs if get_image_name("sinograms", rows.start) not in work_names]
    if stage == "sinograms" or not slabs:
        return slabs
    return [indices for indices in split_range(geometry.projection_count, PROJECTIONS_PER_TASK)
            if not {get_image_name("normalized", index) for index in indices} <= work_names]


def remove_finished_checkpoints(root: Path, geometry: Geometry, scan_index: int,
                                result_names: set[str]) -> None:
    """A restart can get a slab's results together with a checkpoint that precedes them."""
    checkpoint_names = list_scan_files(root / "checkpoints", scan_index)
    for rows in split_range(geometry.row_count, ROWS_PER_SLAB):
        name = get_image_name("checkpoint", rows.start)
        if name in checkpoint_names and get_result_names(geometry, rows) <= result_names:
            (get_scan_directory(root / "checkpoints", scan_index) / name).unlink(missing_ok=True)


def write_plan(stage: str, root: Path, earlier_results: Path | None) -> None:
    geometry = Geometry.load(root / "raw")
    tasks = []
    for scan_index in range(geometry.scan_count):
        result_names = list_scan_files(root / "results", scan_index)
        if earlier_results:
            result_names |= list_scan_files(earlier_results, scan_index)
        remove_finished_checkpoints(root, geometry, scan_index, result_names)
        work_names = list_scan_files(root / "work", scan_index)
        tasks += [(scan_index, items.start, items.stop)
                  for items in find_pending_tasks(stage, geometry, result_names, work_names)]
    for name in ("work", "checkpoints", "results"):
        (root / name).mkdir(exist_ok=True)
    path = root / "work" / f"plan_{uuid.uuid4()}.json"
    path.write_text(json.dumps({"stage": stage, "tasks": tasks}))
    print(len(tasks), path.name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", type=Path, help="the directory that contains raw/")
    parser.add_argument("stage", choices=STAGES)
    parser.add_argument("earlier_results", type=Path, nargs="?", help="results/ of an earlier run")
    arguments = parser.parse_args()
    try:
        write_plan(arguments.stage, arguments.root, arguments.earlier_results)
    except OSError as error:
        sys.exit(f"The planner failed: {error}")


if __name__ == "__main__":
    main()
