#!/usr/bin/env bash
# Runs the pipeline on a plain directory, and on a store of 4 local nodes of which one is killed.
# Fails unless the results are identical. `mayfly` must be on PATH.
# Usage: run_with_node_failure.sh OUTPUT_DIR [COMMAND_PREFIX]...
set -euo pipefail

output_directory=$(realpath "${1:?Usage: $0 OUTPUT_DIR [COMMAND_PREFIX]...}")
command_prefix=("${@:2}")
example_directory=$(dirname "$0")
python=${PYTHON:-python3}
export MAYFLY_STATE_DIR=${MAYFLY_STATE_DIR:-$output_directory/state} OMP_NUM_THREADS=1
plain=$output_directory/plain
archive=$output_directory/archive

mkdir "$output_directory" "$plain"
"$python" "$example_directory/simulate_scans.py" "$archive/raw"

echo "Reconstructing in a plain directory"
ln --symbolic "$archive/raw" "$plain/raw"
"$python" "$example_directory/pipeline.py" --workers-per-node 8 --local "$plain"

echo "Reconstructing in a store"
mayfly up --launcher local --nodes 4 --memory 256MiB --disk 1GiB --disk-dir "$output_directory"
trap 'mayfly down; wait' EXIT
mayfly stage-in "$archive/raw" /raw
readarray -t mounts < <(mayfly status --json | jq --raw-output '.nodes[].mount')
daemon_pid=$(mayfly status --json | jq '.nodes[0].pid')
"${command_prefix[@]}" "$python" "$example_directory/pipeline.py" --local "${mounts[@]}" &
pipeline_pid=$!

# Worker 0 runs on node 0, and writes this checkpoint after a quarter of its rows.
checkpoint=${mounts[1]}/checkpoints/scan_00000/checkpoint_00000.tiff
while [[ ! -e $checkpoint ]]; do
  if [[ ! -d /proc/$pipeline_pid ]]; then
    echo "The pipeline ended before it wrote $checkpoint" >&2
    exit 1
  fi
  sleep 0.05
done
echo "Killing the daemon of node 0"
kill -KILL "$daemon_pid"
wait "$pipeline_pid"

mayfly stage-out /results "$archive/results"
diff --recursive "$plain/results" "$archive/results"
echo "The staged-out volumes equal those of the plain directory"
