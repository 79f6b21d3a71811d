"""The build that goes into the packages has no test hooks."""

import re
import subprocess

import pytest

from support.system import BIN_DIRECTORY, HOOKS_BIN_DIRECTORY, REPOSITORY_DIRECTORY

HOOK_SYMBOLS = {"planted_bug", "expose_pending_data"}


def find_planted_bug_names():
    sources = "".join(path.read_text() for path in (REPOSITORY_DIRECTORY / "src").rglob("*.[ch]*"))
    calls = re.findall(r"is_bug_planted\(([^)]*)\)", sources)
    return set(re.findall(r'"(\w+)"', "".join(calls)))


def find_hooks(binary, planted_bug_names):
    """Returns the hooks' symbols, bug names and environment variables that `binary` contains."""
    symbols = subprocess.check_output(["nm", binary], text=True)
    strings = subprocess.check_output(["strings", "--data", binary], text=True)
    return ({name for name in HOOK_SYMBOLS if name in symbols}
            | (planted_bug_names & set(strings.split()))
            | set(re.findall(r"MAYFLY_TEST_\w+", strings)))


def test_release_build_has_no_test_hooks():
    if "MAYFLY_TEST_HOOKS:BOOL=ON" in (BIN_DIRECTORY.parent / "CMakeCache.txt").read_text():
        pytest.skip("this build was configured with MAYFLY_TEST_HOOKS=ON")
    names = find_planted_bug_names()
    # The compiler turns some comparisons into immediate operands, so not every name is a string.
    control_hooks = find_hooks(HOOKS_BIN_DIRECTORY / "mayfly", names)
    assert control_hooks >= {*HOOK_SYMBOLS, "MAYFLY_TEST_CACHED_MODE"} and control_hooks & names

    for binary in [BIN_DIRECTORY / "mayfly", *BIN_DIRECTORY.with_name("lib").glob("*.so")]:
        assert find_hooks(binary, names) == set(), binary
