# On ext4 with `discard` and no journal, the exit of a full node takes minutes

State: open

- **Found by:** a developer (a model), in [measurements of the teardown](../teardown-time.md).
- **Symptom:** A projected 260 s for 2 TB. Slurm drains a node after 60 s.
- **Cause:** That file system discards each extent of the disk file synchronously.
- **Fix:** None: the design's page has the rejected options. `mayfly doctor` warns, but the bring-up does not.
- **Test:** None: it needs such a disk with terabytes of data. `benchmarks/teardown.py` measures the rate.
