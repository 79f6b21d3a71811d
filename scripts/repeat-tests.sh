#!/usr/bin/env bash
# Runs each TEST 20 times while a busy loop runs for each core, and fails if any run fails.
# A TEST with ".py" is an argument of pytest, and any other a regular expression for unit tests.
# It builds nothing. MAYFLY_BUILD_DIR selects another build.
# Usage: scripts/repeat-tests.sh TEST...
set -euo pipefail
source "$(dirname "$0")/common.sh"

readonly run_count=20

if (($# == 0)); then
  echo "No test is named. Usage: $0 TEST..." >&2
  exit 2
fi

trap 'jobs -p | xargs kill' EXIT
for _ in $(seq "$(nproc)"); do
  yes >/dev/null &
done

for test in "$@"; do
  print_step "Running $test $run_count times"
  if [[ $test == *.py* ]]; then
    seq "$run_count" | xargs --replace=@RUN@ --max-procs="$(get_job_count 8 12)" \
      "$python" -m pytest --quiet --durations=1 -p no:cacheprovider "$test"
  else
    ctest --test-dir "${MAYFLY_BUILD_DIR:-build/hooks}" --tests-regex "$test" --no-tests=error \
      --repeat "until-fail:$run_count" --parallel "$(get_job_count 8 12)" --timeout 600 \
      --output-on-failure
  fi
done
print_step "Passed $run_count times: $*"
