#!/usr/bin/env bash
# Installs the build dependencies, and builds the tarball and the Debian package in
# build/release/packages.
set -euo pipefail
source "$(dirname "$0")/common.sh"

scripts/install-dependencies.sh --build-only
build_preset release --target installed_files
cpack --config build/release/CPackConfig.cmake
