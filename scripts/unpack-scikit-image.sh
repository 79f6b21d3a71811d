#!/usr/bin/env bash
# Unpacks Debian's scikit-image and SciPy into build/scikit-image, for PYTHONPATH. Does nothing if
# that directory exists. They cannot be installed: python3-scipy depends on libboost1.74-dev, which
# it does not need at run time and which conflicts with libboost1.81-dev.
set -euo pipefail
source "$(dirname "$0")/common.sh"

if [[ -d build/scikit-image ]]; then
  exit 0
fi
mkdir -p build
download_directory=$(mktemp --directory "$PWD/build/download.XXXXXX")
trap 'rm -rf "$download_directory"' EXIT
env --chdir "$download_directory" \
  apt-get --quiet download python3-scipy python3-skimage python3-skimage-lib
for package in "$download_directory"/*.deb; do
  dpkg-deb --extract "$package" "$download_directory"
done
mv "$download_directory/usr/lib/python3/dist-packages" build/scikit-image
