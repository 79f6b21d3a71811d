"""One worker's share of one stage of the reconstruction.

Every output appears by an atomic rename, so a file that exists is complete. A task can therefore be
run again after a failure, by any worker.
"""

import argparse
import json
import os
import sys
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import PIL.Image
import tifffile

from layout import (PREVIEW_FILE_NAME, Geometry, Image, find_image_paths, get_image_path,
                    get_scan_directory)

ROWS_PER_CHECKPOINT = 4
MINIMUM_TRANSMISSION = 1e-6


class Scan:
    """The tasks of one scan. `root` has its files in raw/, work/, checkpoints/ and results/."""

    def __init__(self, root: Path, geometry: Geometry, scan_index: int) -> None:
        self._geometry = geometry
        self._raw_directory = get_scan_directory(root / "raw", scan_index)
        self._work_directory = get_scan_directory(root / "work", scan_index)
        self._checkpoint_directory = get_scan_directory(root / "checkpoints", scan_index)
        self._results_directory = get_scan_directory(root / "results", scan_index)
        for path in (self._work_directory, self._checkpoint_directory, self._results_directory):
            path.mkdir(parents=True, exist_ok=True)

    def normalize_projections(self, projection_indices: range) -> None:
        """Converts detector counts to line integrals of the attenuation."""
        dark, flat = self._average_fields("dark"), self._average_fields("flat")
        for index in projection_indices:
            output_path = get_image_path(self._work_directory, "normalized", index)
            if not output_path.exists():
                counts = tifffile.imread(get_image_path(self._raw_directory, "projection", index))
                transmission = np.maximum((counts - dark) / (flat - dark), MINIMUM_TRANSMISSION)
                self._write_tiff(output_path, -np.log(transmission))

    def build_sinograms(self, rows: range) -> None:
        """Gathers `rows` of every projection into an array indexed by row, column and angle."""
        output_path = get_image_path(self._work_directory, "sinograms", rows.start)
        slabs = []
        for index in range(self._geometry.projection_count):
            path = get_image_path(self._work_directory, "normalized", index)
            slabs.append(np.array(tifffile.memmap(path, mode="r")[rows.start:rows.stop]))
        self._write_tiff(output_path, np.stack(slabs, axis=-1))

    def reconstruct_slab(self, rows: range) -> None:
        """Applies filtered back-projection to `rows`, from their checkpoint if there is one."""
        from skimage.transform import iradon  # Slow to import, and only this stage needs it.

        output_path = get_image_path(self._results_directory, "volume", rows.start)
        checkpoint_path = get_image_path(self._checkpoint_directory, "checkpoint", rows.start)
        slices = []
        if checkpoint_path.exists():
            slices = list(tifffile.imread(checkpoint_path))
            print(f"Resuming at row {rows[len(slices)]} from {checkpoint_path}", flush=True)
        sinograms = tifffile.imread(get_image_path(self._work_directory, "sinograms", rows.start))
        for sinogram in sinograms[len(slices):]:
            slices.append(iradon(sinogram, self._geometry.get_angles_in_degrees()))
            if len(slices) % ROWS_PER_CHECKPOINT == 0 and len(slices) < len(rows):
                self._write_tiff(checkpoint_path, np.stack(slices))
        if (preview_row := self._geometry.get_preview_row()) in rows:
            self._write_preview(slices[rows.index(preview_row)])
        self._write_tiff(output_path, np.stack(slices))
        checkpoint_path.unlink(missing_ok=True)

    def _average_fields(self, kind: str) -> Image:
        fields = [tifffile.imread(path) for path in find_image_paths(self._raw_directory, kind)]
        average: Image = np.stack(fields).mean(axis=0, dtype=np.float32)
        return average

    def _write_tiff(self, path: Path, image: Image) -> None:
        with self._replace_atomically(path) as temporary_path:
            tifffile.imwrite(temporary_path, image, photometric="minisblack")

    def _write_preview(self, image: Image) -> None:
        pixels = (np.clip(image / image.max(), 0, 1) * 255).astype(np.uint8)
        with self._replace_atomically(self._results_directory / PREVIEW_FILE_NAME) as path:
            PIL.Image.fromarray(pixels).save(path)

    @contextmanager
    def _replace_atomically(self, path: Path) -> Iterator[Path]:
        # In work/, so that a killed worker leaves no partial result or checkpoint.
        temporary_path = self._work_directory / f"{uuid.uuid4()}{path.suffix}"
        yield temporary_path
        temporary_path.replace(path)


def run_tasks(root: Path, plan_name: str, worker_index: int, worker_count: int) -> None:
    geometry = Geometry.load(root / "raw")
    plan = json.loads((root / "work" / plan_name).read_bytes())
    run_task = {
        "normalize": Scan.normalize_projections,
        "sinograms": Scan.build_sinograms,
        "reconstruct": Scan.reconstruct_slab,
    }[plan["stage"]]
    for scan_index, start, stop in plan["tasks"][worker_index::worker_count]:
        run_task(Scan(root, geometry, scan_index), range(start, stop))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", type=Path, help="the directory that contains raw/")
    parser.add_argument("plan", help="the name of a file that planner.py has written")
    parser.add_argument("--index", type=int, default=os.environ.get("SLURM_PROCID", 0))
    parser.add_argument("--count", type=int, default=os.environ.get("SLURM_STEP_NUM_TASKS", 1))
    arguments = parser.parse_args()
    try:
        run_tasks(arguments.root, arguments.plan, arguments.index, arguments.count)
    except OSError as error:
        sys.exit(f"Worker {arguments.index} failed: {error}")


if __name__ == "__main__":
    main()
