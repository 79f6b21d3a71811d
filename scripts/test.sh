#!/usr/bin/env bash
# Installs the dependencies, builds Mayfly and runs the linters and all tests.
# Usage: scripts/test.sh [release|lint|asan|tsan|gcc]...    (default: all stages)
#        scripts/test.sh repeat TEST...                     (see repeat-tests.sh)
set -euo pipefail
source "$(dirname "$0")/common.sh"

[[ ${1:-} != repeat ]] || exec scripts/repeat-tests.sh "${@:2}"
for stage in "$@"; do
  if [[ ! $stage =~ ^(release|lint|asan|tsan|gcc)$ ]]; then
    echo "Unknown stage '$stage'. Usage: $0 [release|lint|asan|tsan|gcc]..." >&2
    exit 2
  fi
done

# The limit is MIN_FREE_BYTES of tests/cluster/support/disk_space.py.
warn_of_low_disk_space() {
  local directory=${TMPDIR:-/tmp} free_gib
  free_gib=$(($(df --output=avail --block-size=1M "$directory" | tail --lines=1) / 1024))
  ((free_gib >= 10)) || print_step "Warning: $directory has only $free_gib GiB free." \
    "Below 10 GiB the cluster tests run one at a time, and below 7 GiB some fail."
}

warn_of_low_disk_space
scripts/install-dependencies.sh
rm -rf build/logs

stages=("$@")
((${#stages[@]} > 0)) || stages=(release asan tsan gcc lint)
if [[ " ${stages[*]} " == *" lint "* ]]; then
  print_step "Running the quick linters"
  scripts/lint.sh clang_format flake8 mypy shellcheck include_check
fi

# Cluster tests depend on leases and timeouts, so they start after the steps that occupy all cores.
has_failed=false
for phase in compute cluster; do
  [[ $phase != cluster ]] || warn_of_low_disk_space
  print_step "Running the $phase steps of scripts/test.ninja, with their output in build/logs"
  NINJA_STATUS='[%f/%t, %e s] ' \
    ninja -f scripts/test.ninja -k 0 -j "$(get_job_count 8 16)" "${stages[@]/%/-$phase}" ||
    has_failed=true
done
if $has_failed; then
  print_step "Failed: $(sort --unique build/logs/failed | paste --serial --delimiters=' ')"
  exit 1
fi
# The unit tests that a sanitizer build skips run in the build with hooks.
if skips=$(grep --recursive --no-filename --include='*.log' --exclude='?san-unit.log' \
  --extended-regexp '^SKIPPED|\(Skipped\)$' build/logs); then
  print_step "Incomplete: nothing failed in ${*:-all stages}, but these tests did not run:"
  sort --unique <<<"$skips"
else
  print_step "Passed: ${*:-all stages}"
fi
