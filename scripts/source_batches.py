"""Groups C++ sources into batches that can be compiled as one translation unit.

Most of a compilation is spent on headers, which a batch reads once. Two sources share a batch only
if neither uses a name that the other declares locally. The parser relies on clang-format, which
starts every declaration of a namespace in the first column.

As a program, it prints CMake commands that assign each source its batch.
"""

import functools
import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Iterable

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
INCLUDE_ROOTS = [REPOSITORY_DIRECTORY / name
                 for name in ("src", "tests", "tests/unit", "benchmarks", "cmake")]
MAX_BATCH_SIZE = 20

COMMENT_OR_LITERAL = re.compile(r"""//.*|R"(\w*)\((?s:.*?)\)\1"|"(?:\\.|[^"\\\n])*"|'\\?.'""")
# These change the meaning of the code that follows them.
GLOBAL_EFFECT = re.compile(r"^(#(?!include)|using enum |using namespace (?!std::\w*literals))",
                           re.MULTILINE)
ANONYMOUS_NAMESPACE = re.compile(r"^namespace \{$.*?^\}  // namespace$", re.MULTILINE | re.DOTALL)
LOCAL_DECLARATION = re.compile(
    r"^(?:class|const|constexpr|enum|static|struct|thread_local|using) [^;{]*[;{]", re.MULTILINE)
DECLARED_NAME = re.compile(
    r"^(?:MATCHER\w*\((\w+)|namespace (\w+) =|(?!namespace |[A-Z_]+\()"
    r"[\w\[](?:<[^;{}]*?>|[^(={;<])*?(?<![:\w])(\w+)(?: final)?(?:\(| =| ?\{|;| : |\[))",
    re.MULTILINE)
USING_DECLARATION = re.compile(r"^using [\w:]*::(\w+);", re.MULTILINE)


def strip_comments_and_literals(text: str) -> str:
    return COMMENT_OR_LITERAL.sub("", text)


def find_declared_names(text: str) -> set[str]:
    code = strip_comments_and_literals(text)
    return {"".join(groups) for groups in DECLARED_NAME.findall(code)}


@functools.cache
def find_included_headers(path: Path) -> frozenset[Path]:
    """Returns the project's headers that `path` includes, directly or not."""
    names = re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE)
    candidates = (root / name for name in names for root in (path.parent, *INCLUDE_ROOTS))
    headers = frozenset(filter(Path.is_file, candidates))
    return headers.union(*map(find_included_headers, headers))


@functools.cache
def find_header_names(path: Path) -> set[str]:
    return find_declared_names(path.read_text())


@dataclass(frozen=True)
class Source:
    path: Path
    local_names: set[str]
    imported_names: set[str]  # By using-declarations, which several sources may repeat.
    visible_names: set[str]  # Those that it uses, and those that its headers declare.
    needs_own_batch: bool

    def hides_name_of(self, other: "Source") -> bool:
        names = self.local_names | (self.imported_names - other.imported_names)
        return not names.isdisjoint(other.visible_names)

    def conflicts_with(self, other: "Source") -> bool:
        return (self.needs_own_batch or other.needs_own_batch or self.hides_name_of(other)
                or other.hides_name_of(self))


def parse_source(path: Path) -> Source:
    text = path.read_text()
    code = strip_comments_and_literals(text)
    local_code = "\n".join(ANONYMOUS_NAMESPACE.findall(text) + LOCAL_DECLARATION.findall(code))
    used_names = re.findall(r"(?<![.\w])(?<!->)\w+", code)
    imported_names = set(USING_DECLARATION.findall(code))
    # In a batch, clang-tidy would accept another source's use of the name.
    has_unused_import = any(used_names.count(name) == 1 for name in imported_names)
    return Source(
        path, find_declared_names(local_code), imported_names,
        set(used_names).union(*map(find_header_names, find_included_headers(path))),
        needs_own_batch=has_unused_import or bool(GLOBAL_EFFECT.search(code)))


def make_batches(paths: Iterable[Path]) -> list[list[Path]]:
    """All of `paths` must have the same compiler options."""
    batches: list[list[Source]] = []
    for source in map(parse_source, sorted(paths)):
        for batch in batches:
            if len(batch) < MAX_BATCH_SIZE and not any(map(source.conflicts_with, batch)):
                batch.append(source)
                break
        else:
            batches.append([source])
    return [[source.path for source in batch] for batch in batches]


def print_cmake_commands() -> None:
    targets = defaultdict(list)
    for path in {path for root in INCLUDE_ROOTS for path in root.rglob("*.cc")}:
        directory = next(parent for parent in path.parents if (parent / "CMakeLists.txt").exists())
        targets[directory, path.name.endswith("_test.cc")].append(path)
    for paths in targets.values():
        for index, batch in enumerate(make_batches(paths)):
            for path in batch:
                print(f"set(batch_of_{path.relative_to(REPOSITORY_DIRECTORY)} {index})")


if __name__ == "__main__":
    print_cmake_commands()
