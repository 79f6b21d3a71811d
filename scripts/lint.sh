#!/usr/bin/env bash
# Runs every formatter check, linter and type checker, and fails if any of them reports a finding.
# Usage: scripts/lint.sh [TOOL]...    (default: all)
set -euo pipefail
source "$(dirname "$0")/common.sh"

# Usage: find_sources FIND_TEST...
# Prints the matching files outside build and hidden directories, separated by NUL bytes.
find_sources() {
  find . \( -path ./build -o -name '.?*' \) -prune -o -type f \( "$@" \) -print0
}

run_clang_format() {
  find_sources -name '*.cc' -o -name '*.h' |
    xargs -0 --max-args=50 --max-procs="$(nproc)" clang-format-19 --dry-run --Werror
}

run_clang_tidy() {
  cmake --preset hooks -B build/lint --log-level=WARNING &&
    find_sources -name '*.cc' | xargs -0 "$python" scripts/run_clang_tidy.py \
      --build-directory build/lint --jobs "$(get_job_count 1 2)"
}

run_include_check() {
  "$python" scripts/check_includes.py
}

run_flake8() {
  find_sources -name '*.py' | xargs -0 --no-run-if-empty "$python" -m flake8
}

run_mypy() {
  find_sources -name '*.py' -not -path './tests/*' |
    xargs -0 --no-run-if-empty "$python" -m mypy --strict
}

run_shellcheck() {
  find_sources -name '*.sh' | xargs -0 shellcheck --external-sources --source-path=scripts .ci/run
}

scripts/install-dependencies.sh
(($# > 0)) || set -- clang_format flake8 mypy shellcheck include_check clang_tidy

failed_tools=()
for tool in "$@"; do
  echo "Running $tool"
  "run_$tool" || failed_tools+=("$tool")
done
if ((${#failed_tools[@]} > 0)); then
  echo "Lint failed: ${failed_tools[*]}" >&2
  exit 1
fi
