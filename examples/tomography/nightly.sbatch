#!/usr/bin/env bash
#SBATCH --job-name=tomography
#SBATCH --nodes=256
#SBATCH --ntasks-per-node=64
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --time=8:00:00
# The job outlives a failed node.
#SBATCH --no-kill
# After a preemption or the death of the batch host, it resumes from its results and checkpoints.
#SBATCH --requeue
#SBATCH --open-mode=append
# 30 minutes before the time limit, `mayfly run` stops the workers and stages out what is finished.
#SBATCH --signal=B:TERM@1800
#
# Reconstructs the scans in ARCHIVE_DIR/raw into ARCHIVE_DIR/results.
# Usage, from this directory: sbatch nightly.sbatch ARCHIVE_DIR
set -euo pipefail

archive=${1:?Usage: sbatch nightly.sbatch ARCHIVE_DIR}
# Slurm runs a copy of this script, so $0 does not lead to the pipeline.
pipeline=$(realpath --canonicalize-existing pipeline.py)
export OMP_NUM_THREADS=1

# `exec` lets Slurm's signal reach `mayfly run`. Of a node's 384 GB, the workers keep about half.
# shellcheck disable=SC2016 # `mayfly run` sets MAYFLY_ROOT for the inner shell.
exec mayfly run \
  --memory "${STORE_MEMORY:-176GiB}" \
  --disk "${STORE_DISK:-90%}" \
  --disk-dir "${STORE_DISK_DIR:-/local/scratch}" \
  --interface "${STORE_INTERFACE:-ib0}" \
  --stage-in "$archive/raw" /raw \
  --stage-out /results "$archive/results" \
  --checkpoint /checkpoints "$archive/checkpoints" \
  --report "$archive/stage-out-$SLURM_JOB_ID.jsonl" \
  -- bash -c 'exec "$@" --slurm "$MAYFLY_ROOT"' bash \
  "${PYTHON:-python3}" "$pipeline" --workers-per-node "$SLURM_NTASKS_PER_NODE" \
  --earlier-results "$archive/results"
