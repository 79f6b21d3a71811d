#!/usr/bin/env bash
# Installs the dependencies, builds Mayfly and runs a scaled-down tomography job on 8 local nodes.
# Then it runs the real pipeline of examples/tomography, and kills a node midway.
# It needs about 2 GiB of memory, and 5 GB of disk space below build/.
set -euo pipefail
source "$(dirname "$0")/common.sh"

print_step "Build"
scripts/install-dependencies.sh --demo
scripts/unpack-scikit-image.sh
build_preset release --target mayfly mayfly-bench
PATH=$PWD/build/release/bin:$PATH

work_directory=$(mktemp --directory "$PWD/build/demo.XXXXXX")
trap 'rm -rf --one-file-system "$work_directory"' EXIT
archive=$work_directory/archive
dataset=(--seed "$RANDOM" --projections 128)

print_step "Generate the projections in an archive directory"
mayfly-bench generate "$archive" "${dataset[@]}"

print_step "Start the store, stage in, run 16 workers, stage out and tear down"
mayfly run --launcher local --nodes 8 --memory 256MiB --disk 1GiB --disk-dir "$work_directory" \
  --stage-in "$archive/raw" /raw --stage-out /results "$archive/results" \
  -- mayfly-bench run "${dataset[@]}"

print_step "Check every byte of the staged-out results"
mayfly-bench check "$archive" "${dataset[@]}"

print_step "Reconstruct a phantom with scikit-image while one of 4 nodes is killed"
PYTHON=$python PYTHONPATH=$PWD/build/scikit-image \
  examples/tomography/run_with_node_failure.sh "$work_directory/example"
cp "$work_directory/example/archive/results/scan_00000/slice.png" build/slice.png

print_step "The results are correct. A reconstructed slice is in build/slice.png"
