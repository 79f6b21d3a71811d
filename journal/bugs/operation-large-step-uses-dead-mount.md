# A step with more `--ntasks` than intact nodes runs on a crashed daemon's node

State: open

- **Found by:** an independent tester (a model).
- **Symptom:** Of three nodes with four processors, one's daemon has crashed. `srun -n6` fits on the other two, but puts
  two tasks on the dead mount, where they get `ENOTCONN`. `--exclude` avoids it.
- **Cause:** [The wrapper](operation-steps-after-node-loss.md) does not count processors, so it assumes a node for each
  task.
- **Fix:** None was tried.
- **Test:** None: it needs a Slurm cluster for one more case of `srun`'s options.
