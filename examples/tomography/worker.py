"""One worker's share of one stage of the reconstruction.

Every output appears by an atomic rename and is skipped if it exists. A stage can therefore be run
again after a failure, with any number of workers.
"""

import argparse
import itertools
import os
import sys
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import PIL.Image
import tifffile

from layout import Geometry, Image, find_image_paths, get_image_path, get_scan_directory

STAGES = ("normalize", "sinograms", "reconstruct")
PROJECTIONS_PER_TASK = 32
ROWS_PER_SLAB = 16
ROWS_PER_CHECKPOINT = 4
MINIMUM_TRANSMISSION = 1e-6


class Scan:
    """The tasks of one scan, whose files are in raw/, work/ and results/ below `root`."""

    def __init__(self, root: Path, geometry: Geometry, scan_index: int) -> None:
        self._geometry = geometry
        self._raw_directory = get_scan_directory(root / "raw", scan_index)
        self._work_directory = get_scan_directory(root / "work", scan_index)
        self._results_directory = get_scan_directory(root / "results", scan_index)
        self._work_directory.mkdir(parents=True, exist_ok=True)
        self._results_directory.mkdir(parents=True, exist_ok=True)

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
        if output_path.exists():
            return
        slabs = []
        for index in range(self._geometry.projection_count):
            path = get_image_path(self._work_directory, "normalized", index)
            slabs.append(np.array(tifffile.memmap(path, mode="r")[rows.start:rows.stop]))
        self._write_tiff(output_path, np.stack(slabs, axis=-1))

    def reconstruct_slab(self, rows: range) -> None:
        """Applies filtered back-projection to `rows`, from their checkpoint if there is one."""
        from skimage.transform import iradon  # Slow to import, and only this stage needs it.

        output_path = get_image_path(self._results_directory, "volume", rows.start)
        if output_path.exists():
            return
        checkpoint_path = get_image_path(self._work_directory, "checkpoint", rows.start)
        slices = []
        if checkpoint_path.exists():
            slices = list(tifffile.imread(checkpoint_path))
            print(f"Resuming at row {rows[len(slices)]} from {checkpoint_path}")
        sinograms = tifffile.imread(get_image_path(self._work_directory, "sinograms", rows.start))
        for sinogram in sinograms[len(slices):]:
            slices.append(iradon(sinogram, self._geometry.get_angles_in_degrees()))
            if len(slices) % ROWS_PER_CHECKPOINT == 0 and len(slices) < len(rows):
                self._write_tiff(checkpoint_path, np.stack(slices))
        middle_row = self._geometry.row_count // 2
        if middle_row in rows:
            self._write_preview(slices[rows.index(middle_row)])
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
        with self._replace_atomically(self._results_directory / "slice.png") as temporary_path:
            PIL.Image.fromarray(pixels).save(temporary_path)

    @contextmanager
    def _replace_atomically(self, path: Path) -> Iterator[Path]:
        # In work/, so that a killed worker leaves no partial file among the results.
        temporary_path = self._work_directory / f"{uuid.uuid4()}{path.suffix}"
        yield temporary_path
        temporary_path.replace(path)


def run_stage(stage: str, root: Path, worker_index: int, worker_count: int) -> None:
    geometry = Geometry.load(root / "raw")
    run_task, item_count, items_per_task = {
        "normalize": (Scan.normalize_projections, geometry.projection_count, PROJECTIONS_PER_TASK),
        "sinograms": (Scan.build_sinograms, geometry.row_count, ROWS_PER_SLAB),
        "reconstruct": (Scan.reconstruct_slab, geometry.row_count, ROWS_PER_SLAB),
    }[stage]
    tasks = itertools.product(range(geometry.scan_count), range(0, item_count, items_per_task))
    for scan_index, start in itertools.islice(tasks, worker_index, None, worker_count):
        items = range(start, min(start + items_per_task, item_count))
        run_task(Scan(root, geometry, scan_index), items)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stage", choices=STAGES)
    parser.add_argument("root", type=Path, help="the directory that contains raw/")
    parser.add_argument("--index", type=int, default=os.environ.get("SLURM_PROCID", 0))
    parser.add_argument("--count", type=int, default=os.environ.get("SLURM_STEP_NUM_TASKS", 1))
    arguments = parser.parse_args()
    try:
        run_stage(arguments.stage, arguments.root, arguments.index, arguments.count)
    except OSError as error:
        sys.exit(f"Worker {arguments.index} failed: {error}")


if __name__ == "__main__":
    main()
