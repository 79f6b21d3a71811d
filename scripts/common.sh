# shellcheck shell=bash
# Functions shared by the scripts in this directory. Sourcing it changes to the repository's root.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

# Debian's interpreter, which sees the python3-* packages whatever else is on PATH.
# shellcheck disable=SC2034 # The sourcing scripts use it.
readonly python=/usr/bin/python3

print_step() {
  printf '\n== [%d s] %s\n' "$SECONDS" "$*"
}

# Usage: get_job_count CORES_PER_JOB MEMORY_GIB_PER_JOB
# Prints how many such jobs this machine can run at once, at least 1.
get_job_count() {
  local memory_gib core_limit memory_limit job_count
  memory_gib=$(awk '/^MemAvailable:/ { print int($2 / 1048576) }' /proc/meminfo)
  core_limit=$(($(nproc) / $1))
  memory_limit=$((memory_gib / $2))
  job_count=$((core_limit < memory_limit ? core_limit : memory_limit))
  echo $((job_count > 1 ? job_count : 1))
}

# Usage: build_configured_preset PRESET [BUILD_OPTION]...
build_configured_preset() {
  # The two variables let checkouts in different directories share ccache's entries.
  CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1 \
    cmake --build --preset "$@" --parallel "${CMAKE_BUILD_PARALLEL_LEVEL:-$(get_job_count 1 2)}"
}

# Usage: build_preset PRESET [BUILD_OPTION]...
build_preset() {
  cmake --preset "$1" --log-level=WARNING && build_configured_preset "$@"
}
