"""Fails if a library in src/ includes a header of one that it does not link, directly or not."""

import functools
import re
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "src"
# The client runs inside applications. It links no library, but shares headers with these.
CLIENT_INCLUDES = {"base", "client", "fs", "fuse", "ipc"}
CLIENT_SERVER = "ipc"


@functools.cache
def find_libraries() -> dict[str, Path]:
    """Maps each library's name to its CMakeLists.txt."""
    return {path.parent.name: path for path in SOURCE_DIRECTORY.rglob("CMakeLists.txt")
            if "mayfly_add_library" in path.read_text()}


@functools.cache
def find_permitted_libraries(name: str) -> set[str]:
    if name == "client":
        return CLIENT_INCLUDES
    linked_names = set(re.findall(r"mayfly_(\w+)", find_libraries()[name].read_text()))
    dependencies = (linked_names & find_libraries().keys()) - {name}
    own_names = {name, "client"} if name == CLIENT_SERVER else {name}
    return own_names.union(*map(find_permitted_libraries, dependencies))


def find_owner(path: Path) -> str | None:
    if path.is_relative_to(SOURCE_DIRECTORY / "client"):
        return "client"
    return next((name for name, definition in find_libraries().items()
                 if path.is_relative_to(definition.parent)), None)


def main() -> int:
    has_finding = False
    for path in sorted([*SOURCE_DIRECTORY.rglob("*.h"), *SOURCE_DIRECTORY.rglob("*.cc")]):
        owner = find_owner(path)
        permitted_libraries = find_permitted_libraries(owner) if owner else set()
        for header in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
            if find_owner((SOURCE_DIRECTORY / header).resolve()) not in permitted_libraries:
                print(f"{path}: the library {owner} may not include {header}")
                has_finding = True
    return int(has_finding)


if __name__ == "__main__":
    sys.exit(main())
