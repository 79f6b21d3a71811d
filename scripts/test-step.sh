#!/usr/bin/env bash
# Runs one step of test.ninja. Prints the test counts if it passes, and its output if it fails.
# Usage: scripts/test-step.sh LOG_FILE STEP [PRESET]
set -euo pipefail
source "$(dirname "$0")/common.sh"

readonly log_file=$1 step=$2 preset=${3:-}
readonly junit_file=$PWD/${log_file%.log}.xml

# Usage: lower_priority NICE_INCREMENT
# Unit tests have a timeout, so the builds and linters beside them get a lower priority.
lower_priority() {
  renice --priority "$(($(nice) + $1))" --pid $$ >/dev/null
}

run_unit_tests() {
  # CTest starts the tests in the order of this file's durations.
  install -D --mode=644 tests/unit/durations.txt "build/$preset/Testing/Temporary/CTestCostData.txt"
  ctest --test-dir "build/$preset" --parallel "$(($(get_job_count 2 2) * 3 / 2))" --timeout 600 \
    --output-on-failure --no-tests=error --output-junit "$junit_file"
}

# Usage: run_cluster_tests MARKER_EXPRESSION WORKER_COUNT
# Unlike the default mode, loadgroup assigns tests singly, so that no worker gets a batch of long
# ones. It hangs after a worker restart.
run_cluster_tests() {
  MAYFLY_BUILD_DIR="$PWD/build/$preset" "$python" -m pytest -m "$1" --numprocesses "$2" \
    --dist loadgroup --max-worker-restart 0 --junitxml "$junit_file"
}

# Usage: run_short_tests MARKER_EXPRESSION
# These run beside the long tests, so most workers start a test only while processors are idle.
run_short_tests() {
  MAYFLY_BASE_WORKER_COUNT=$(get_job_count 8 24) \
    run_cluster_tests "$1" "$(($(get_job_count 2 6) * 3 / 2))"
}

run_step() {
  case $step in
    download) scripts/unpack-scikit-image.sh && scripts/create-conda-environments.sh ;;
    build) lower_priority 15 && build_preset "$preset" ;;
    clang-tidy) lower_priority 15 && scripts/lint.sh clang_tidy ;;
    unit-tests) run_unit_tests ;;
    long-tests) run_cluster_tests long "$(get_job_count 2 6)" ;;
    short-tests) run_short_tests "not long" ;;
    sanitizer-tests) run_short_tests sanitizer ;;
    unoptimized-tests) run_short_tests unoptimized ;;
    *) echo "Unknown step '$step'" && false ;;
  esac
}

if [[ $preset == gcc && ! -e build/conda/gcc13/complete ]]; then
  echo "SKIPPED: GCC 13 is not installed; see scripts/create-conda-environments.sh" | tee "$log_file"
elif run_step >"$log_file" 2>&1; then
  echo "passed in $SECONDS s"
  sed --quiet --regexp-extended '/^SKIPPED|^[0-9]+% tests passed|^=.* passed/p' "$log_file"
else
  # Omits the progress lines of ninja and ctest.
  sed --regexp-extended '/^\[[0-9]+\/[0-9]+[],]|^ +Start +[0-9]+: | Passed +[0-9.]+ sec$/d' "$log_file"
  echo "$log_file" >>"$(dirname "$log_file")/failed"
  exit 1
fi
