"""Writes what a beamline would record of a phantom: TIFF projections, flat and dark fields."""

import argparse
from pathlib import Path
from typing import NamedTuple

import numpy as np
import tifffile

from layout import Geometry, Image, get_image_path, get_scan_directory

FIELD_COUNT = 8
DARK_COUNTS = 400
BEAM_COUNTS = 40_000


class Ellipsoid(NamedTuple):
    """Coordinates are (x, y, z), from -1 to 1 across the field of view."""

    attenuation: float
    center: tuple[float, float, float]
    radii: tuple[float, float, float]
    rotation_degrees: float = 0  # About the z axis.


# A head after Shepp and Logan. The attenuations of overlapping ellipsoids add up.
PHANTOM = [
    Ellipsoid(2.0, (0, 0, 0), (0.69, 0.92, 0.9)),
    Ellipsoid(-1.4, (0, -0.02, 0), (0.65, 0.86, 0.85)),
    Ellipsoid(-0.5, (0.22, 0, 0), (0.11, 0.31, 0.3), -18),
    Ellipsoid(-0.5, (-0.22, 0, 0), (0.16, 0.41, 0.4), 18),
    Ellipsoid(0.4, (0, 0.35, -0.1), (0.21, 0.25, 0.5)),
    Ellipsoid(0.4, (0, -0.1, 0), (0.05, 0.05, 0.1)),
    Ellipsoid(0.6, (-0.08, -0.6, 0), (0.05, 0.025, 0.1)),
    Ellipsoid(0.6, (0.06, -0.6, 0), (0.025, 0.05, 0.1)),
]


def project_phantom(geometry: Geometry, angle_degrees: float) -> Image:
    """Returns the exact line integral of the attenuation for each detector pixel."""
    columns = np.linspace(-1, 1, geometry.column_count, endpoint=False)
    rows = np.linspace(-1, 1, geometry.row_count, endpoint=False)[:, np.newaxis]
    angle = np.radians(angle_degrees)
    integrals = np.zeros((geometry.row_count, geometry.column_count), np.float32)
    for attenuation, (x, y, z), (radius_x, radius_y, radius_z), rotation_degrees in PHANTOM:
        relative_angle = angle - np.radians(rotation_degrees)
        half_width = np.hypot(radius_x * np.cos(relative_angle), radius_y * np.sin(relative_angle))
        column_offsets = (columns - x * np.cos(angle) - y * np.sin(angle)) / half_width
        row_offsets = (rows - z) / radius_z
        unit_chords = 2 * np.sqrt(np.maximum(1 - column_offsets**2 - row_offsets**2, 0))
        integrals += attenuation * unit_chords * radius_x * radius_y / half_width
    return integrals


def write_scan(raw_directory: Path, geometry: Geometry, scan_index: int) -> None:
    """Writes one scan with an uneven beam, uneven pixel gains and photon noise."""
    scan_directory = get_scan_directory(raw_directory, scan_index)
    scan_directory.mkdir()
    generator = np.random.default_rng(scan_index)
    gains = generator.uniform(0.9, 1.1, (geometry.row_count, geometry.column_count))
    beam = BEAM_COUNTS * gains * np.cos(np.linspace(-0.8, 0.8, geometry.column_count))

    def write_exposure(kind: str, index: int, transmission: float | Image) -> None:
        counts = generator.poisson(DARK_COUNTS + beam * transmission).astype(np.uint16)
        tifffile.imwrite(get_image_path(scan_directory, kind, index), counts)

    for index in range(FIELD_COUNT):
        write_exposure("dark", index, 0)
        write_exposure("flat", index, 1)
    for index, angle_degrees in enumerate(geometry.get_angles_in_degrees()):
        write_exposure("projection", index, np.exp(-project_phantom(geometry, angle_degrees)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("raw_directory", type=Path, help="the directory to create")
    parser.add_argument("--scans", type=int, default=2)
    parser.add_argument("--projections", type=int, default=256)
    parser.add_argument("--rows", type=int, default=64)
    parser.add_argument("--columns", type=int, default=256)
    arguments = parser.parse_args()

    geometry = Geometry(arguments.scans, arguments.projections, arguments.rows, arguments.columns)
    arguments.raw_directory.mkdir(parents=True)
    geometry.save(arguments.raw_directory)
    for scan_index in range(geometry.scan_count):
        write_scan(arguments.raw_directory, geometry, scan_index)


if __name__ == "__main__":
    main()
