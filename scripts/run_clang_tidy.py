"""Runs clang-tidy on C++ sources, and fails if it reports a finding.

It first checks each batch of source_batches.py, concatenated so that the checks of the main file
apply to all its sources. The sources of a batch that fails are then checked one by one.
"""

import argparse
import functools
import json
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from source_batches import REPOSITORY_DIRECTORY, make_batches

CLANG_TIDY = ["clang-tidy-19", "--quiet", "--extra-arg=-fno-caret-diagnostics"]

Options = tuple[str, ...]


def group_by_options(paths: list[Path], build_directory: Path) -> dict[Options, list[Path]]:
    """The key is empty unless a source has exactly one set of options, and the root's checks."""
    option_sets = defaultdict(set)
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        words = shlex.split(entry["command"])
        option_sets[Path(entry["file"])].add(tuple(words[1:words.index("-o")]))
    groups = defaultdict(list)
    for path in paths:
        root = next(parent for parent in path.parents if (parent / ".clang-tidy").exists())
        is_ordinary = len(option_sets[path]) == 1 and root == REPOSITORY_DIRECTORY
        groups[option_sets[path].pop() if is_ordinary else ()].append(path)
    return groups


def concatenate_sources(paths: list[Path]) -> str:
    """Omits an #include that an earlier source has, but not one that a source itself repeats."""
    lines: list[str] = []
    for path in paths:
        earlier_includes = {line for line in lines if line.startswith("#include")}
        for line in path.read_text().splitlines():
            if line in earlier_includes:
                earlier_includes.remove(line)
            else:
                lines.append(line)
    return "\n".join(lines) + "\n"


def is_batch_clean(build_directory: Path, paths: list[Path], options: Options) -> bool:
    if len(paths) == 1:
        return False
    with tempfile.NamedTemporaryFile("w", suffix=".cc", dir=build_directory) as batch:
        batch.write(concatenate_sources(paths))
        batch.flush()
        result = subprocess.run(
            [*CLANG_TIDY, f"--config-file={REPOSITORY_DIRECTORY}/.clang-tidy", batch.name, "--",
             *options, *(f"-iquote{path.parent}" for path in paths)],
            capture_output=True, text=True)
    if result.returncode != 0:
        first_line = result.stdout.partition("\n")[0]
        print(f"Checking the batch of {paths[0]} singly, after: {first_line}", flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, required=True)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("paths", type=Path, nargs="+")
    arguments = parser.parse_args()
    build_directory = arguments.build_directory.resolve()
    groups = group_by_options([path.resolve() for path in arguments.paths], build_directory)
    batches: list[tuple[list[Path], Options]] = [([path], ()) for path in groups.pop((), [])]
    batches += [(batch, options) for options in groups for batch in make_batches(groups[options])]
    batches.sort(key=lambda batch: -sum(path.stat().st_size for path in batch[0]))

    def check_source(path: Path) -> int:
        return subprocess.call([*CLANG_TIDY, f"-p={build_directory}", path])

    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = pool.map(functools.partial(is_batch_clean, build_directory), *zip(*batches))
        checks = [pool.submit(check_source, path)
                  for (paths, _), is_clean in zip(batches, results) if not is_clean
                  for path in paths]
    return int(any(check.result() != 0 for check in checks))


if __name__ == "__main__":
    sys.exit(main())
