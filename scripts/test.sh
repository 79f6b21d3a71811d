#!/usr/bin/env bash
# Installs the dependencies, builds Mayfly and runs the linters and all tests.
# Usage: scripts/test.sh [release|lint|asan|tsan]...    (default: all four stages)
set -euo pipefail
source "$(dirname "$0")/common.sh"

# Usage: test_preset PRESET [PYTEST_OPTION]...
test_preset() {
  local preset=$1
  shift
  print_step "$preset: build"
  build_preset "$preset"

  print_step "$preset: unit tests"
  ctest --test-dir "build/$preset" --parallel "$(get_job_count 1 2)" --timeout 600 \
    --output-on-failure --no-tests=error

  # Each cluster test runs up to 8 daemons and their clients.
  print_step "$preset: cluster tests"
  MAYFLY_BUILD_DIR="$PWD/build/$preset" \
    "$python" -m pytest --numprocesses "$(get_job_count 4 8)" "$@"
}

stages=("$@")
if ((${#stages[@]} == 0)); then
  stages=(release lint asan tsan)
fi

scripts/install-dependencies.sh
scripts/unpack-scikit-image.sh
for stage in "${stages[@]}"; do
  case $stage in
    release) test_preset release ;;
    asan | tsan) test_preset "$stage" -m sanitizer ;;
    lint)
      print_step lint
      scripts/lint.sh
      ;;
    *)
      echo "Unknown stage '$stage'. Usage: $0 [release|lint|asan|tsan]..." >&2
      exit 2
      ;;
  esac
done
print_step "Passed: ${stages[*]}"
