#!/usr/bin/env bash
# Installs the Debian 12 packages that Mayfly needs. Does nothing if all are installed.
# Usage: scripts/install-dependencies.sh [--build-only]
set -euo pipefail

build_packages=(
  ccache
  clang-19
  cmake
  fuse3
  libabsl-dev
  libboost1.81-dev
  libcli11-dev
  libfmt-dev
  libfuse3-dev
  libgmock-dev
  libgtest-dev
  libisal-dev
  librapidcheck-dev
  libsodium-dev
  libspdlog-dev
  libxxhash-dev
  ninja-build
  nlohmann-json3-dev
  pkg-config
)

test_packages=(
  clang-format-19
  clang-tidy-19
  flake8
  iproute2
  libclang-rt-19-dev
  llvm-19
  munge
  mypy
  nftables
  openmpi-bin
  python3-pytest
  python3-pytest-timeout
  python3-pytest-xdist
  shellcheck
  slurm-client
  slurmctld
  slurmd
)

case "$*" in
  "") packages=("${build_packages[@]}" "${test_packages[@]}") ;;
  --build-only) packages=("${build_packages[@]}") ;;
  *)
    echo "Unknown arguments '$*'. Usage: $0 [--build-only]" >&2
    exit 2
    ;;
esac

missing_packages=()
for package in "${packages[@]}"; do
  # shellcheck disable=SC2016 # dpkg-query expands the format.
  if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>&1) != installed* ]]; then
    missing_packages+=("$package")
  fi
done
if ((${#missing_packages[@]} == 0)); then
  exit 0
fi

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --option DPkg::Lock::Timeout=600 --quiet)
if ((EUID != 0)); then
  apt_get=(sudo "${apt_get[@]}")
fi
echo "Installing ${missing_packages[*]}"
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends --no-remove "${missing_packages[@]}"
