"""The manual's example of an HDF5 virtual dataset stays readable in the archive."""

import re
import sys
from pathlib import Path

import h5py

MANUAL_PATH = Path(__file__).parents[3] / "docs/staging.md"


def test_example_of_the_manual_outlives_the_store(store, tmp_path):
    (example,) = re.findall(r"```python\n(.*?)```", MANUAL_PATH.read_text(), re.DOTALL)
    (tmp_path / "input").mkdir()
    for index in range(3):
        with h5py.File(tmp_path / f"input/{index}.h5", "w") as file:
            file["data"] = [index + 1] * 8
    store.run_job(2, "--stage-in", tmp_path / "input", "/results/parts", "--stage-out", "/results",
                  tmp_path / "archive", "--", sys.executable, "-c", example)
    with h5py.File(tmp_path / "archive/master.h5") as file:
        assert file["data"][:].tolist() == [[index + 1] * 8 for index in range(3)]
