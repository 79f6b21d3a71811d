# A step with over 1,000 arguments lost exported functions, and did not find a program in its directory

State: fixed

- **Found by:** an independent tester (a model).
- **Symptom:** `srun bash -c f $(seq 2000)` gave `f: command not found`, and a variable `a.b` was silently unset. A
  program that Slurm finds in the working directory gave 127.
- **Cause:** `/bin/sh` unpacked the command. dash drops variables whose names are not identifiers, and searches only
  `PATH`.
- **Fix:** `bash -p` unpacks it, and falls back to the working directory.
- **Test:**
  `tests/cluster/lifecycle/test_slurm_steps.py::test_step_with_many_arguments_keeps_its_environment_and_program_lookup`.
- **Cost:** Such a step needs `/bin/bash` on its nodes.
