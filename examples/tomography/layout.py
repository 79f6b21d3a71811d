"""The geometry of the scans, and the names of their files."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Image = NDArray[np.float32]

GEOMETRY_FILE_NAME = "geometry.json"
PREVIEW_FILE_NAME = "slice.png"


@dataclass(frozen=True)
class Geometry:
    """Parallel-beam scans over 180 degrees, about the detector's middle column."""

    scan_count: int
    projection_count: int
    row_count: int
    column_count: int

    @staticmethod
    def load(raw_directory: Path) -> "Geometry":
        return Geometry(**json.loads((raw_directory / GEOMETRY_FILE_NAME).read_bytes()))

    def save(self, raw_directory: Path) -> None:
        (raw_directory / GEOMETRY_FILE_NAME).write_text(json.dumps(asdict(self)))

    def get_preview_row(self) -> int:
        return self.row_count // 2

    def get_angles_in_degrees(self) -> NDArray[np.float64]:
        return np.linspace(0, 180, self.projection_count, endpoint=False)


def get_scan_directory(parent: Path, scan_index: int) -> Path:
    return parent / f"scan_{scan_index:05d}"


def get_image_name(kind: str, index: int) -> str:
    return f"{kind}_{index:05d}.tiff"


def get_image_path(scan_directory: Path, kind: str, index: int) -> Path:
    return scan_directory / get_image_name(kind, index)


def find_image_paths(scan_directory: Path, kind: str) -> list[Path]:
    # Not Path.glob, which ignores some errors of the listing.
    return sorted(path for path in scan_directory.iterdir() if path.name.startswith(f"{kind}_"))
