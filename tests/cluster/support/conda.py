"""The environments of scripts/create-conda-environments.sh. A missing one skips the test."""

import pytest

from .system import REPOSITORY_DIRECTORY


def get_conda_environment(name):
    directory = REPOSITORY_DIRECTORY / "build/conda" / name
    if not (directory / "complete").exists():
        pytest.skip(f"needs `scripts/create-conda-environments.sh {name}`")
    return directory


def get_gcc():
    return get_conda_environment("gcc13") / "bin/x86_64-conda-linux-gnu-g++"


def get_sysroot(version):
    return get_conda_environment(f"glibc-{version}") / "x86_64-conda-linux-gnu/sysroot"
