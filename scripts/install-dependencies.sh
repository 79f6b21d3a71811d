#!/usr/bin/env bash
# Installs the Debian 12 packages that Mayfly needs. Does nothing if all are installed.
# Usage: scripts/install-dependencies.sh [--build-only|--demo]
set -euo pipefail

build_packages=(
  ccache
  clang-19
  cmake
  dpkg-dev
  file
  fuse3
  libabsl-dev
  libboost-url1.81-dev
  libboost1.81-dev
  libcli11-dev
  libexpat1-dev
  libfmt-dev
  libfuse3-dev
  libgmock-dev
  libgtest-dev
  libisal-dev
  librapidcheck-dev
  libsodium-dev
  libspdlog-dev
  libssl-dev
  libxxhash-dev
  ninja-build
  nlohmann-json3-dev
  pkg-config
  rpm
)

# With unpack-scikit-image.sh, these are what examples/tomography needs.
demo_packages=(
  jq
  libgomp1
  liblbfgsb0
  python3-numpy
  python3-packaging
  python3-pil
  python3-tifffile
)

test_packages=(
  awscli
  busybox-static
  clang-format-19
  clang-tidy-19
  debian-archive-keyring
  e2fsprogs
  fio
  flake8
  git
  groff-base
  iproute2
  kmod
  libclang-rt-19-dev
  llvm-19
  make
  mpich
  munge
  mypy
  nftables
  openmpi-bin
  patchelf
  python3-boto3
  python3-h5py
  python3-h5py-mpi
  python3-h5py-serial
  python3-lmdb
  python3-mpi4py
  python3-prometheus-client
  python3-pytest
  python3-pytest-timeout
  python3-pytest-xdist
  python3-zarr
  qemu-system-x86
  rclone
  rsync
  shellcheck
  slurm-client
  slurmctld
  slurmd
  strace
  xz-utils
)

case "$*" in
  "") packages=("${build_packages[@]}" "${demo_packages[@]}" "${test_packages[@]}") ;;
  --demo) packages=("${build_packages[@]}" "${demo_packages[@]}") ;;
  --build-only) packages=("${build_packages[@]}") ;;
  *)
    echo "Unknown arguments '$*'. Usage: $0 [--build-only|--demo]" >&2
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
