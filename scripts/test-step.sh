#!/usr/bin/env bash
# Runs one step of test.ninja. Prints the test counts if it passes, and its output if it fails.
# Usage: scripts/test-step.sh LOG_FILE build|lint|unit-tests|cluster-tests PRESET
set -euo pipefail
source "$(dirname "$0")/common.sh"

readonly log_file=$1 step=$2 preset=$3

# Usage: lower_priority NICE_INCREMENT
# Unit tests have a timeout, so the builds and linters beside them get a lower priority.
lower_priority() {
  renice --priority "$(($(nice) + $1))" --pid $$ >/dev/null
}

run_step() {
  case $step in
    build) lower_priority 15 && build_preset "$preset" ;;
    lint) lower_priority 19 && scripts/lint.sh ;;
    unit-tests)
      ctest --test-dir "build/$preset" --parallel "$(get_job_count 2 2)" --timeout 600 \
        --output-on-failure --no-tests=error
      ;;
    cluster-tests)
      local marker=sanitizer
      [[ $preset != release ]] || marker=
      [[ $preset != gcc ]] || marker=unoptimized
      # Each test runs up to 8 daemons and their clients. Unlike the default mode, loadgroup assigns
      # tests singly, so that no worker gets a batch of long ones. It hangs after a worker restart.
      MAYFLY_BUILD_DIR="$PWD/build/$preset" \
        "$python" -m pytest --numprocesses "$(get_job_count 2 6)" --dist loadgroup \
        --max-worker-restart 0 -m "$marker"
      ;;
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
