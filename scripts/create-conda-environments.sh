#!/usr/bin/env bash
# Installs from conda-forge, into build/conda/NAME, what tests and packages need and Debian 12 lacks.
# Does nothing for an environment that exists.
# Usage: scripts/create-conda-environments.sh [NAME]...    (default: all)
set -euo pipefail
source "$(dirname "$0")/common.sh"

declare -A packages=(
  [apptainer]="apptainer"
  [current-python]="python h5netcdf h5py netcdf4 xarray zarr>=3"
  [gcc13]="gxx_impl_linux-64=13"
  [glibc-2.28]="sysroot_linux-64=2.28"
  [glibc-2.34]="sysroot_linux-64=2.34"
  [glibc-2.39]="sysroot_linux-64=2.39"
)

(($# > 0)) || set -- "${!packages[@]}"
for name in "$@"; do
  if [[ -z ${packages[$name]:-} ]]; then
    echo "Unknown environment '$name'. The names are: ${!packages[*]}" >&2
    exit 2
  fi
  prefix=$PWD/build/conda/$name
  [[ ! -e $prefix/complete ]] || continue
  if ! command -v micromamba >/dev/null; then
    echo "micromamba is not on PATH, so this is not installed: ${packages[$name]}" >&2
    continue
  fi
  echo "Installing ${packages[$name]} into $prefix"
  rm -rf "$prefix"
  read -ra specifications <<<"${packages[$name]}"
  micromamba create --yes --quiet --root-prefix "$PWD/build/conda/.cache" --prefix "$prefix" \
    --override-channels --channel conda-forge "${specifications[@]}"
  touch "$prefix/complete"
done
