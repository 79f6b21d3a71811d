# The kernel can kill the daemons if workers without the preload library exhaust the memory within 0.1 s of their start

State: open

- **Found by:** a review of the design (a model).
- **Symptom:** Not observed.
- **Cause:** A supervisor raises the `oom_score_adj` of remote workers only at its next scan.
- **Fix:** Partial: the preload library raises the value before `main`. Nothing does so for `--no-preload`, static
  programs and `--export=NONE`. An ordinary user cannot lower the daemons' own value.
- **Test:** `tests/cluster/faults/test_out_of_memory.py::test_tasks_are_raised_from_their_start`; it failed without the
  fix, and is expected to fail with `--no-preload`.
- **Cost:** Three system calls at the start of each preloaded process.
- **Rejected:** A task prolog for every `srun` could raise the value. But Slurm starts no task whose prolog cannot run,
  as in a container that a site's plugin enters, which is worse than a kill that nobody has observed.
