"""Small runs of the benchmarks of applications' access patterns. They check no speed."""

import os
import re
import subprocess
import sys

import pytest

from benchmarks.comparison.applications import REPORTED_PHASES
from benchmarks.comparison.measurement import UNSHARE
from support.system import BIN_DIRECTORY, REPOSITORY_DIRECTORY

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")


def test_comparison_reports_each_pattern(tmp_path):
    output = subprocess.check_output(
        [sys.executable, "-m", "benchmarks.comparison", "--workloads=applications", "--repeats=1",
         "--systems=tmpfs", f"--other-mayfly={BIN_DIRECTORY}/mayfly", f"--bin-dir={BIN_DIRECTORY}",
         "--nodes=2", "--projections=8", "--seed=1", f"--disk-dir={tmp_path}"],
        cwd=REPOSITORY_DIRECTORY, text=True, timeout=400)
    names = re.findall(r"^\| (\S+) \| [\d.]+ \(\S+\) \| [\d.]+ \(\S+\) \|$", output, re.MULTILINE)
    assert set(names) == {"reconstruction", *REPORTED_PHASES, "tifffile", "numpy.memmap", "h5py",
                          "zarr"}


def test_network_delay_applies_to_loopback():
    output = subprocess.check_output(
        [*UNSHARE, sys.executable, "-m", "tests.cluster.support.round_trip_program", "0.2"],
        cwd=REPOSITORY_DIRECTORY, timeout=60)
    assert float(output) >= 0.2
