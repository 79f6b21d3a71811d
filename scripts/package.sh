#!/usr/bin/env bash
# Installs the build dependencies, and builds the tarball, the RPM and the Debian package in
# build/release/packages. They need glibc 2.28, or 2.34 if micromamba is not on PATH.
set -euo pipefail
source "$(dirname "$0")/common.sh"

# Usage: check_symbol_versions DIRECTORY PREFIX MAX_VERSION
# Fails if a program or library below DIRECTORY requires a version above PREFIX_MAX_VERSION.
check_symbol_versions() {
  local binary version
  for binary in "$1"/bin/* "$1"/lib/*.so "$1"/lib/mayfly/*; do
    version=$({ echo "$3" && objdump --private-headers "$binary"; } |
      sed --quiet --regexp-extended "1p; /^Version References/,\$ s/.* $2_([0-9.]+)\$/\\1/p" |
      sort --version-sort | tail --lines=1)
    if [[ $version != "$3" ]]; then
      echo "${binary#"$1"/} requires $2_$version, but the limit is $2_$3" >&2
      return 1
    fi
  done
}

scripts/install-dependencies.sh --build-only
scripts/create-conda-environments.sh glibc-2.28
if [[ -e build/conda/glibc-2.28/complete ]]; then
  glibc_version=2.28
  sysroot=$(realpath build/conda/glibc-2.28/x86_64-conda-linux-gnu/sysroot)
else
  glibc_version=2.34
  sysroot=
fi
cmake --preset release --log-level=WARNING -DMAYFLY_GLIBC_SYSROOT="$sysroot"
build_configured_preset release --target installed_files

prefix=$(mktemp --directory)
trap 'rm -rf "$prefix"' EXIT
cmake --install build/release --prefix "$prefix" >/dev/null
check_symbol_versions "$prefix" GLIBC "$glibc_version"
check_symbol_versions "$prefix" GCC 7.0.0 # The libgcc_s of Enterprise Linux 8.

cpack --config build/release/CPackConfig.cmake
echo "The packages in build/release/packages need glibc $glibc_version or later."
